# One path for every import

**The problem.** Model-run testers found 17 ways in which an import harmed its server, deleted a key and wrote nothing, or passed a wrong copy (rows 3.1 to 3.4). Files, a server's collections and a server's streams each had a path of their own, with its own rule for a present key.

**The design.** A reader puts whole, checked keys into the spool. One writer loads them. One `Shortfall` names all that keeps the copy from being true, and sets the exit code.

## Reading a server

| Option | Result |
|---|---|
| 200 whole values at once (0.6.0) | Waiting replies count against `maxmemory`. Valkey was left with 0 to 12 of 300 keys. |
| Always pages | A busy key is torn, or never gets through. Not built. |
| **Sizes first, then what fits half of the free room. Larger keys in pages under `WATCH`. One command only for a key that has changed, and only if it fits** | Chosen. No evictions with 3 MiB free. |

`MEMORY USAGE` can be far below a reply's size, for compressed lists and for entries that share field names. So each type has a worst ratio. A stream needs no `WATCH`: if its pages up to the last ID have as many entries as it had, they are that moment. A user without `WATCH` reads twice.

A server with under 1 MiB free is refused, since even a command's first use allocates. Our one connection can make such a server evict a few keys before we know.

`PTTL` goes before and after each value, in the place of `MULTI`, which needs more rights. Deadlines count from the request, so they can be early by its way there, and never late.

## Writing

| Option for a large key | Result |
|---|---|
| Load another key, and `RENAME` | `RENAME` takes 10,000 members at most. |
| Delete, and then add (0.6.0) | A cut or a full store leaves neither value. |
| **Add, and then drop the surplus** | Chosen for hashes, sets, sorted sets and lists. |
| The same for streams | The host would join the two graphs, and readers would get both. So a stream, like a key of another type, goes in the write of the first part, after the status has shown room for both. |

A small key takes one `ATOLL.LOAD … WHOLE`.

`--keep-existing` must tell a cut run's part from an app's value. A list's prefix is also what `RPOP` leaves, and a marker key needs rights of its own. So the mark is a deadline in the year 8888, which each write sets and the last one replaces.

A server's stream becomes rows in the client (`stream.Import`), and is loaded as an export's is. It then needs no transaction and no IDs, and obeys `--rate`. Its IDs, and a list's places, come from a digest of the whole key. So a second run writes the same rows, and different imports merge.

**A wrong guess.** Parts that waited for their key's first write kept their room in the window. 200 lists of 2,000 took 9 to 11 s against 5 s, until they gave it up meanwhile.

## Times

Valkey 9.1, two nodes and the import shared four cores of a machine with a load of 40 to 50. Each figure is one run, so take differences under a third for noise. An earlier series had the strings at 10.3 s before and 9.9 s after.

| Data | Read only, before / after | First import | Second import |
|---|---|---|---|
| 100 small hashes | 0.02 / 0.02 s | 0.33 / 0.30 s | 0.34 / 0.31 s |
| 300,000 strings | 3.3 / 4.9 s | 6.2 / 8.2 s | 6.7 / 10.4 s |
| 100,000 hashes of 3 | 2.6 / 2.3 s | 14.7 / 9.3 s | 35.3 / 21.2 s |
| A set of 500,000 | 1.4 / 1.2 s | 7.3 / 8.1 s | 11.4 / 7.8 s |
| 200 lists of 2,000 | 0.5 / 0.5 s | 5.2 / 5.9 s | 6.6 / 7.6 s |
| A stream of 100,000 | 0.6 / 0.5 s | 12.7 / 4.3 s | 13.0 / 5.3 s |
| 2,000 streams of 5 | 0.7 / 1.1 s | 65.1 / 1.5 s | 90.4 / 1.5 s |

A string now takes five commands on the server, and took three. The set's import needed 74 MB, against 287 MB.
