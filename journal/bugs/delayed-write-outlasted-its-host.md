# A delayed write outlasted its host, and replaced its session's next

**Found by** a model-run tester of suspected bugs (`known/delayed-write-outlasts-host`).

**How it showed.** TCP held `SET beds 12`. The app took its token to another node, and saved 11. The host was stopped. The first write then arrived and ran, and 11 was in no history.

**Cause.** Only the host knew that the session had moved. A new host took not knowing for no move. So did the same host after 2 minutes, or 131,072 keys.

**Fix.** A host knows since when its memory is whole (`island/order/moves.go`). For a connection that was last used before then, the key's state must rule a move out. A value names its author, so another app's `SET` refuses nothing. A counter, a deadline and a collection's head name none, so they count as the session's. The same check covers writes that a merge has brought.

A state cannot tell two connections to one node apart. So that node remembers moves between its own connections, and has the write refused after a change of host.

| Option that lost, on paper | Why |
|---|---|
| Refuse if the key has been written at all since | After each election, a pipeline would be refused for its own earlier writes. |
| Hand the table to the next host | It does nothing for a crash or a merge. |

**Tests.** `TestNoWriteUndoesItsSessionsNextAtANewHost` plays every ordered pair of writes. Leaving out streams, 19,361 plays failed before the fix, by a judge that still failed 35 harmless ones after it. `TestAHostThatCannotRememberAMoveGoesByTheKey` covers the two bounds.

**Cost.** After a change of host or a merge, a connection with a token can get one `TRYAGAIN` if it overwrites a counter, or a key whose deadline has moved, since its last use. A pipeline that never runs dry can get those for 1.2 s. The host's best of three runs for a plain `SET` went from 2.01 to 1.92 µs on 2 million keys, and from 1.55 to 1.71 on 1,000. Runs varied by more than that. One with a token adds three entries to maps, and its node keeps up to 262,144 keys.

**Left.** A token that is delayed together with its write looks new. And a delayed write that arrives in another island, before the merge, is timed by its arrival. It then wins, and the later write goes to the history. `IFLOST` covers both.
