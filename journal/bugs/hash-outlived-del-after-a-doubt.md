# After a doubt, half a hash outlived the other side's later `DEL`

**Found by** a model-run tester of the core (`core/hash-outlives-del-after-uncertain-script`).

**How it showed.** A script was uncertain, and its app set one field. The other side deleted the hash 3 s later. After the merge it had that one field. A later deadline was dropped likewise.

**Cause.** The write made a new base, to outrank a `DEL` in doubt. The other side's writes were about the old one.

**Fix.** It [pins](../decisions/pins.md) the old base.

**Test.** `TestAWriteAfterADoubtMergesWithOthersAsUsual`.

**Cost.** It needs feature level 2.
