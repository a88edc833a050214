# The checker took a keeper that refused one key for a holder of its write

**Found by** a sweep (seed 310500654). The answer was right, and the checker wrong.

**Cause.** The checker holds that a keeper which served any read while a write was due has that write. A keeper may now lack it, and refuse only its key. When a real split then took all
holders away, that keeper rightly went on without the write.

**Fix.** The simulator records, by the records themselves, when a keeper lacks a due write and bars its key. A read in that time proves nothing held.
The same mistaken rule had caught a true wrong answer (310100810), so the judge has a rule for that: an increment must build on each write for which its keeper had barred the key, unless a real split excuses it.

**Test.** On their own commits the first seed now passes, and the second fails 3 s sooner than before. The checker has a doctored record for the new span.

**Left.** A drill on processes does not know those spans, and could report the same wrongly.

## The excuse was still too wide

A second reader found it looser than the rule before. A key that any keeper had ever refused was excused in every keeper's spans, whichever key those were for. The other keys were judged in a second run,
whose short list of violations the excused keys could fill.

The spans are now by key and node, and the checker judges each such key by a timeline of its own. All other keys are judged as before there were gates. A doctored record with two keepers' keys exchanged fails.
