# A second reading of the speed work

A model that wrote none of that code read each change to an existing test, judge, emulator and generator, and to the guarantees. It ran only the tests named here.

## Looser than before

| Change | Verdict |
|---|---|
| `TestEveryReaderGetsEveryEntryOfAStream` lets a reader that stays on its site get one warning, after a `DEL` | **The product does not pass the old rule.** About 13 of 300 such readers are warned, and a stock client stops there. It buys the end of a silent repeat for a reader that crosses, and the test is stricter about those. The error is now a known issue. |
| The intake's test gives a split's backlog three lives before an overload is due | A change of policy. The old steps remain for an election in which no write timed out. |
| A strained node sends parcels at once to all that wait for them | A change of policy, tested as exactly. |
| A lean heap's headroom is 6 MiB, not 3 | The same. |
| The guarantees assume no round trip over `--longest-trip` | A narrower text. The timers already rested on 800 ms, which the page did not say. |
| Storms with a solo node lose no disk | Only `TestSoloChaos`, which is new. So no storm has both. |
| `--small-sites` makes every fifth truck one solo node | A seed now gives another fleet, with fewer nodes. Its figures do not compare with older ones. `convoy` is the same. |
| The test of busy workers lets the far ones get `UNCERTAIN` from the split on | It follows the fix of a silent loss, and every saved job must still be popped. |
| `TestTooFewProcessorsLeaveEveryKeeperOnTheFeed` excuses a spare that uses its hot keeper | That detour is by design. A spare that left the feed during one would go unseen, but its hot keeper is still checked. |
| CI runs the packages in virtual time at a lower priority | The same tests and limits, but those in real time get more of the processors. `TestAStreamIsSlowedAndNotRefused` still fails when starved, as it did before this work. |
| The test of the resend guard skips pops that block, and the pairs no longer turn a list | New commands only. With `RPOPLPUSH k k` among the samples the pairs fail, as the known issues say. |

## As strict as before

| Change | Why |
|---|---|
| The checker, the report and the simulator's invariants know solo nodes | Each new branch needs the node's solo flag. Such a node must serve alone, and still saves nothing for 2 s. |
| The simulator reads again until the floor and the markers are steady | Each straddling reading is still judged without the floor, and the last whole. A later reading has a later time. |
| The election's model forgets a declined opening's first dot | That epoch can save nothing. |
| `Site.Run` takes a refusal for no save | The pairs stop at any write that is not saved, so this is stricter. |
| A token's test allows a dropped name | It must then be under the one floor. |
| An idle consumer's reads must run, and `XPENDING` gets the refusal | Both halves are checked. |
| The portable cursor, the backup's counts, the audit, the planted bug and the comparisons with Valkey | They gain lists, or follow the code. The random transactions are other sequences, since their shapes have grown. |
| The drill's time for a merge | It is the latest node's, taken as that node answers. |

## The beat

- **The load is the same.** Each tick's work is offered by its due time, from the same random numbers, and a late worker catches up.
- **No wait reads lower in the generator.** A wait starts when the write was due, and ends at a clock reading after its reply was read. The nap only adds to it.
- **A packet is never early.** A packet between sites used to be late twice, and now once. So in a drill of up to 64 nodes, which has no beat, such a hop is shorter by the emulator's own delay. Compare builds on one emulator.

## The pairs

None [of those proposed](wrong-answers-that-are-left.md) moves to "What no store can know".

| Proposal | Verdict |
|---|---|
| A million IDs, 1.4 million freed keys, and a snapshot from the last minute of a power cut | I cannot tell the runs apart. Each is a trade, so it stays listed. |
| A reader that crosses twice | Its last site cannot tell them apart, but its first could warn it. A trade. |
| Keepers that serve before their link is back | **They can be told apart.** A reply waits 0.8 s for another site, so no `OK` leaves after 60 ms. A host could also sync a note before it confirms a write that no other site has. It stays listed. |
| A hash's deadline after a cut | Not wrong: a saved write asked for that deadline, and the heal gives it. It has moved to "Order and histories". |

## A full token's refusal

An ordinary Go client could reach it, and it did not end. An old doubt also escaped it. [Both are fixed](../bugs/full-token-forgot-its-doubts.md#what-a-second-reading-found). It still lasts for the rest of a split in which a session has lost 500 writes at once. To end that, a client would have to keep the dropped names and know which a command needs, members included.

## An island of one

I read each use of the number of absent nodes, and of a second disk. Two had just been fixed, for puts and full tokens. A truck whose disk has lost a write showed two more:

- It counted that write as unshared for good. That is fixed (`TestATruckCountsNoWritesThatItsDiskHasLost`).
- It refuses reads until all known nodes are with it, since any of them may have the write. It could take its own word that the write was unshared, but that word can be a second old. That is a known issue (`TestOpenATruckThatHasLostAWriteRefusesReadsWhileANodeIsAway`).

## The new known issues

The turned list, the version after a pin and the reader that crosses twice fail as listed, and are under the right heading. The version that gets shorter has no test, and I found no hole in [its argument](shedding-losers.md#the-version).

`duplicates` finds only imports and the set-up of tests.
