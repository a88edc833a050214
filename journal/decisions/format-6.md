# Disk format 6: optional parts, and room for more types

**Problem.** A sibling had four forms, and all were taken. A tie hid in the state's count, and nothing else could follow a sibling. Expiry, transactions, stock, collections and streams all need more, and folders of formats 4 and 5 must open as they are. The same coder serves batches, chunks, the history file and the store's memory, and none of those knows the version of what it reads.

| Option | Verdict |
|---|---|
| A third bit of form in each dot | Every reader would need the file's version, and a history file goes on from one version to the next. |
| Tag, length and bytes for each field, with unknown tags carried along | A node that carries a field that it does not understand picks the wrong winner. The feature level already keeps such data from it, so refusing is right, and lengths are waste. |
| A table of functions for each field | Not built: a call through a function value moves the reader to the heap, for every key. |
| The tie's byte becomes a mask | Chosen. Its old values, 0 to 2, are the lowest two bits. A history entry flags its mask in the top bit of its cause. |

A plain value or counter has the same bytes as before: 67.46 in the feed for a `SET` of 35 bytes, and 71.5 of memory for each key of a benchmark. A state with any part pays 2 bytes for the flag and 1 for the mask. Within an hour the mask had taken ranges of ties, deadlines, eras and claims.

## How the other types would fit

Only expiry is built. This is the plan that the format was checked against.

| Feature | Encoding |
|---|---|
| Freed markers | A floor for each origin is a note under a topic of its own, as the history's horizon is. |
| More string commands, transactions, scripts | Only new kinds of `Op`, which now has room for 256. A loser's transaction would be one optional dot. |
| Hashes, sets, sorted sets | The key's own base has a type, as an optional part. Each field is an ordinary state under a reserved prefix, the key, the base's name and the field, so a new base hides the old rows. The readers' limit on a key's length has to rise for those. They were [built otherwise](collections.md). |
| Stock | A part with one line for each holder: given, received and spent. Each only grows, so they merge as tallies do. |
| Streams | A row for each entry, and a frontier for each group's progress. |

## What it cost

The bytes did not grow, but the structs did, and Go copies them. Times on a shared machine varied by 40% from run to run, so these are instructions, counted by Valgrind, for a host's whole work on one write to 1,000 keys.

| Code | `SET` | `INCR` |
|---|---|---|
| Format 5 | 12,222 | 15,815 |
| With the mask | 12,221 | 15,821 |
| And ranges of ties | 12,437 | 16,190 |
| And deadlines | 13,091 | 16,796 |
| And claims | 13,618 | 17,382 |
| With an `Op` read in place and passed by pointer, and no sibling copied to look for a deadline | 11,893 | 15,596 |

The first timed comparison showed no difference at all, and was wrong. The count leaves out the collector: with ties and deadlines a write allocated 786 bytes in place of 677.
