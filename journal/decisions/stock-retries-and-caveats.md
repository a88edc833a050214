# Caveats that covered faults

The code was read against the source of what it relies on, and each caveat in the manual was judged.

## go-redis repeats a pipeline
It resends all of a pipeline when the first reply starts with `TRYAGAIN `, and Atoll can refuse one write and save the next.
In an island with no keeper, one `INCR` behind a refused one gave 4, at the client's defaults and with no connection lost.

| Option | Why not |
|---|---|
| Refuse every write behind a refused one | They are already in flight, unless a pipeline waits a round trip for each write. |
| Answer `UNCERTAIN` | It hides a refusal that is certain, and some refusals have no ID. |
| Reword every refusal in a pipeline | Built first. go-redis then no longer waits out an election by itself. |
| **Start it with `TRYAGAIN:`, only for go-redis, and only if a later write may take effect** | Chosen. The node has to know the client, from `CLIENT SETINFO`. |

## A watcher's lag
The limit was 5 s so that a large merge would fit, but it ran from the last goal, so a change could be nearly twice that late with no notice.
It is now 2 s from the oldest change that may be owed. The price: in one of two merges of 200,000 keys on an overloaded machine, a cache's
watch of all keys ended, and took 5.8 s to have them all against 3.3 s.

## Left as they are

| Caveat | Why |
|---|---|
| A `PUT` gives no ETag | A version that is read afterwards could be another writer's. |
| A restore brings back deleted keys | Undoing a delete is what it is for. |
| An import at full speed can make a slow site refuse reads | That costs time, and no answer is wrong. |
| The Go client's `Set` has no ID | It is never resent blindly, and ends as `ErrUncertain`. |
| A stock client resends after a lost connection | A node cannot tell that from a new command. |
| An app's own ID is `NOT_SAVED` once it is forgotten | Only a dated ID can be told from an unused one. The Go client's are now dated. |
