# A collection that was made again often forgot its changes of deadline

**How it showed.** Site b adds a member to a timed set, in a split. Site a runs `PERSIST` and `DEL`, and had made that key over 16 times since the last roll call. After the merge, b's member expired, with no conflict.

**Cause.** A head with many lives keeps only the removals of further ones, since another island that has added to one brings its own copy. That copy lacks the timers which this island has changed. A `DEL` of a full head forgot them in the same way.

**Fix.** The removal keeps those timers, and a join gives them back to the life (`record/head_retimes.go`). They go when the removal is dropped. A `DEL` starts a head afresh only if one life fills it, and keeps them too.

| Option | Verdict |
|---|---|
| Never forget a life whose deadline was changed | Exact. But each takes about 75 bytes of every write, and some hundreds in one roll call fill the head. On paper |
| Keep the shortest deadline of the forgotten lives, and list what it ends | A fixed size, and no loss. But a renewed member would still expire. On paper |
| **Keep the timers alone, each as its difference from the last** | Chosen. Exact, and it removes the cap of 16 |

No fixed size can be exact: a split may have come in any of those lives, and the host learns which only from a roll call.

**Cost.** Under 8 bytes for each life that one client has timed, until the next roll call. A head is smaller than before up to about 130 of those. At some thousands it is full, and adds are refused until that call ends.

**Tests.** `TestAKeyThatIsAlwaysMadeAgainForgetsNoChangeOfDeadline`, and two on a `DEL` of a full head.
