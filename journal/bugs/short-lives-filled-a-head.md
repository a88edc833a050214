# A hash with a very short deadline filled its head (partly fixed)

**How it shows.** A head keeps each ended life until a roll call, and so does the row of each field that the life wrote. Calls are 0.25 s apart, and 5 ms more for each node. So in a large mesh, a limiter with a window of a few milliseconds gathers hundreds. At about 670 the head is full, and adds are refused. The cost comes long before that, and grows with the square. One `PEXPIRE` and `HINCRBY` took a host and its store this long, on a crowded machine:

| Lives | 96 | 192 | 384 | 672 |
|---|---|---|---|---|
| Milliseconds | 6 | 21 | 69 | 162 |

On three real nodes with windows of 1 to 5 ms, up to 150 lives a second brought no refusal.

**Fix.** Once a key has 24 lives waiting, the host calls the roll at once, and at most ten times a second. With 60 simulated nodes and a life every 5 ms, the most that the key held fell from 123 to 52 (`TestAHashThatIsMadeAgainAllTheTimeHurriesTheRollCalls`). That no longer depends on the size of the mesh, but on how long one call takes.

| Also considered | Why not |
|---|---|
| Fold the ended lives into one range | Any may be renewed from a copy with an older deadline, so each needs its own timers. The row's cells would stay too. |
| Pack them, at about 12 bytes each | It moves the limit sixfold, and leaves the square. |
| Have the add wait at the host | The chore that drops the lives would wait behind it, if the app is on the host's node. |

**Left.** A node that is slow to answer holds a call up, and the lives still gather. Two fifths of the time go to a store's folding of all of a row's counts into one total that nobody reads (`view.fold`), and a sixth to finding each cell's life (`placeOf`). Both could be linear.

**Cost.** While such a key is in use, each node answers up to ten calls a second.
