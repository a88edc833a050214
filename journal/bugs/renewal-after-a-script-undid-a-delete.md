# A renewal after an uncertain script undid another app's `DEL`

**Found by** a model-run tester of the order of writes. Release 0.4.0 did not have it.

**How it showed.** In a split, a script ended uncertain, and its app renewed the key. Another app had deleted the key on the other side. The merge brought it back.

**Cause.** A script may replace the value, so the renewal [pinned](../decisions/pins.md) the key above every base from before the floor, whoever had written it.

**Fix.** A pin names the session and the nodes that it has used. On reading, a later base that is surely another's takes the pin's rank, and so stays the winner (`record/doubter.go`). That keeps one total order of bases. Any such base may follow any other as the winner, so their versions count the key's records.

**Tests.** `TestARenewalAfterADoubtUndoesNoOtherAppsWrite` failed for a script and for a `SET`. `TestAPinnedKeysVersionRisesAndNamesOneValue` now draws such pins, and passed 30,000 histories.

**Cost.** Up to 22 bytes more in a pinned key's state.

**Left.** A write through one of the session's own nodes may be the one in doubt, and so may the base of a counter. The pin still beats those, and all writes once a token has left eight nodes.

## Another try, which failed

The open test had the renewal go through the node that had confirmed the `DEL`. That cannot happen: such a node shows the `DEL` to the renewal. It takes a session that has moved, and the test now has one.

A trial left the session's former nodes out of the pin, so that only its own name counted. The `DEL` then won. But 592 pairs of writes with a token, and 12 of the Go client's, lost the session's later write. A connection has no name until it takes a token, which may be after `UNCERTAIN`. Its script's `DEL` and another app's then leave the same state, and need different winners. Naming every connection would add 8 bytes to each request and 6 to each value, and was not built.

## Pins name their write

Since [lives](../decisions/lives.md#pins), a write through the session's node loses only if neither it nor the write in doubt had a token. `TestARenewalAfterADoubtUndoesNoOtherAppsWriteThroughItsNode` failed in all six stories before.

## Every connection signs

That left two apps with no token on one node: their writes were the same to a pin.

| Option | Verdict |
|---|---|
| No pin on such writes | The session's own write in doubt undoes its renewal, in 592 pairs. |
| Pin only the stamps that the write in doubt can have | That is 1.8 s, in which another app can write. The node could sign just those writes, but that signs every hot key, and a pin needs a second time. On paper. |
| Sign with 16 bits | One pair of connections in 65,000 is confused, and a claim could then count on another app's `SET`. On paper. |
| Sign every write, with the ID that the connection's first token will have | Chosen. |

It deletes the pin on nameless writes, and the floor for them in each token. An author now takes 4 bytes, where it took 6.

**Tests.** The open test became a story of `TestARenewalAfterADoubtUndoesNoOtherAppsWriteThroughItsNode`. `TestAConnectionWithNoTokenSignsAsItsSessionWill` has the node's half.

**Cost.** A connection with no token sends 4 bytes more in each request, and each value that it sets has 4 more in the feed and the store. With 100,000 values of 100 bytes, the store grew by 0.8%. Values of the Go client are 2 bytes smaller.
