# A review by a model that did not write the code

## Faults found and fixed

| Fault | Cause | Test |
|---|---|---|
| A cache that changed sides served a value replaced 5 s before, by a host that it had followed | It dropped an epoch's last 1.8 s of writes from what it owed at every new epoch, not only at a split. Later writes hid that, so it took an idle island. | `TestACacheThatChangesSidesOwesWhatItsHostsSaved` |
| The same, when its source was another cache | It asked only a keeper for what it owed. | The same |
| `plant` stopped at its ninth bug, which no longer compiled | Its test only looked for the text to replace. | `TestEveryBugStillCompiles` |

The change that began to owe those writes (`d9d8971`) came with no test. The checker cannot find either fault: it forgets what is due at a cache when its keepers change.

## The manual promised too much
- Taken literally, a read reflected even a write that a split had caught on its way. No node can know of that one, so it is now stated as the other island's.
- A pool to one node was called safe, without the exception for a cache that restarts in another island.
- `NOT_SAVED` is not final if an operator has forgotten a node that was only cut off.

## Read, and found sound
- **Disk:** the order of sync, rename and folder sync; no trust in a sync after a failed one; pages dropped before a replay; the secret, settings and backups.
- **Clocks:** leases and timers use the boot clock. The Go client ages an ID by the wall clock too, so a sleep does not hide its age.
- **Noise and AES-GCM:** each handshake and direction has its own key, and the nonce is a packet number that a move does not reset.
- **RESP:** skipped commands, line breaks in errors, HTTP on the app port, writes inside `MULTI`.
- **The marks for dropped notes** (`af35d1c`), **newcomers** (`67acabe`), **lasting positions** (`96413af`), **outcomes** (`f32e2a7`) and **short stalls** (`35089cc`), by reading alone.

## Layout
Imports point one way, and a test holds them to the architecture page. That page's six steps do lead from the socket to the disk. `deadcode -test` finds nothing,
and the repeats that `duplicates` lists are import blocks, constants, flags and the set-up of tests. Nothing was moved.

## Left as it is

| What | Why |
|---|---|
| If a site is over 2 s behind when it is cut off, its caches refuse reads for the whole split, while its keepers serve | It costs time, and no answer is wrong. To serve, a cache must tell "my keeper never had it" from "I have changed keepers", and an idle cache does not know what its keeper holds. |
| A cache that restarts in another island can go back for a client with no token | It would have to sync before each answer. |
| Two nodes that both change address unawares, and have no other peer, stay apart | No one knows where they are. A seed with a name ends it. |
| A copy of a running process, as from a restored snapshot of a machine's memory, repeats nonces | The process cannot tell. Restart the node after such a restore. |
| Safe retries span `retry`, `order`, `store` and `core` | Each part needs its package's private state. The package comment of `retry` points onward. |
| A cache's freshness is judged in `fresh/proxy.go` and asked for in `cache/front.go` | The second fault lay between the two. One owner would be better, but both are on the read path that was being tuned. |
