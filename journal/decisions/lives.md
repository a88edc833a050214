# Strings and counters merge by lives

[Collections](lives-of-collections.md) and [when a life may go](when-a-life-may-go.md) have their own entries.

## The problem

A write after an expiry overwrote what a renewal in another island might need. [Eras](expiry.md), [windows](windows.md) and [dormant counts](dormant-counts.md) then guessed it back, from deadlines and from the moments at which nodes had left. Each patch brought new faults. Five were open:

| History | It gave | It should give |
|---|---|---|
| A limiter expires among 32 partings, and an absent site has renewed it | A total that lacks increments, with no conflict | All of them |
| Two sides each begin a first count, and one has expired | Their sum | The running one |
| A long-idle counter expires, the host changes, and the other side has renewed it | The new count, and a conflict | Their sum |
| A cut merge brings the other side's old deadline without its end | The new count ends | It lasts |
| An ID runs on both sides, after an expired count and a round of freeing | It counts twice | Once |

They have one cause. Nothing named the period in which a key existed, so nothing could say which increments a deadline was about.

## The design

Each such period is a *life*, named by the write that began it. A write replaces only the lives that run, and fuses those that it shows. Each tally is named by its first write too. The join is as it was, and a read decides the rest (`record/view.go`).

| Rule | Why not the simpler one |
|---|---|
| An expired life stays beside the next | If only what a side still shows were kept, the increments from before the expiry would vanish. That was the loss. |
| Counts of different lives add up | If the later life won, a key that lived for a minute would beat a permanent one. |
| Lives that began apart keep their deadlines until a write fuses them | With one deadline from the merge on, the result depends on whether the merge came before the shorter one. |

The model (`test/lives`) has separate siblings for a life, its end and its notice. The product has none of them, since a plain `SET` must keep its bytes:

- **A life is in its cell.** A `SET`'s base is its birth, and a count's first tally has one bit. Only timers take room.
- **An end marks the cell in place.** The join takes the later mark of one dot.

| How to log an end | Verdict |
|---|---|
| A copy of the cell, as before | A `SET` that had seen the cell does not replace the copy. So whether a chore ran decides what a third island's increments meet. On paper. |
| A second sibling, as in the model | The cell must keep its dot, and so its text. Every expired key would be forked, and keep up to 64 KiB. On paper. |
| A mark under the same dot | Chosen. It costs the join one comparison, and is the one exception to "a dot decides its sibling". |

A life has ended only if all its cells are marked. So a merge that brings an unmarked one makes a host look again, and that host archives a total which was written past the deadline.

**No chore drops a string's lives.** The next write does, once `Gone` allows, and an idle key is freed as a marker. A chore would raise the version, and so abort a `WATCH` on each limiter after every roll call.

## Versions

The model's version has the sum of the context. The product's cannot, since nodes keep different parts of a context once a key has been freed. A count of increments falls when a life ends or is dropped.

| Option | Verdict |
|---|---|
| Add the count of dropped increments | Two islands that drop different lives join to a lower sum than either had. On paper. |
| List each cell's place, the greatest first | Chosen, for keys that have had an end, a change of deadline or a pin. So it is on a blank base, and beside a head. All others keep the text that they had. |
| List only the cells that the value rests on | Tried, so that a collection's write could take a loser away. A cell can lose to one with a lower place, and the version fell within 100 histories. The head now has a place in the list. |

A lapsed count's conflict has a branch for its life, in the one form that 0.5.0 can restore. That sorted above its key's version, so the list's mark is now a slash, which sorts above a branch.

## The floor

A count on a key that has long been missing still has a blank base, at the floor's time. It had needed an era, a strict form, and an exception for ends of the host's own log. Now it has one number: the stamp of the write that it stands for. It adds to whatever is on that write. If that has a value, the sum goes back to that base, so no blank base ever has a value.

In the model this took one rule and no change to the oracle (`test/lives/floor.go`). Two planted faults show that the random histories reach it.

## Pins

A [pin](pins.md) raised its base to the floor, and then tried to lift other apps' writes back above itself. It now names one author or node, and *voids* that write. Nothing else changes rank.

| Before | Now |
|---|---|
| Any write through a node that the session had left could lose | Only the session's own. If it had no token yet, also that node's other writes with no token. |
| All writes could lose once a token had left eight nodes, and so could any counter | They do not. |
| A full token took more and more keys for doubted, by a Bloom filter | It names 128, and the rest only wait for their floor. So past that, an increment or an edit can lose to the app's own uncertain write. |
| An uncertain `XACK` or delivery outlasted a later claim or `DELCONSUMER` | Those pin their rows too. The test of all pairs of writes has no exception left. |

If another app has built on the write in doubt, that app's write stands, and the pinned one is a conflict. One of the two must lose, and the other app's is the later.

**Pins are not in the model's design.** It keeps each type's highest rank in a register that only rises, and a void write cannot be taken out of that. So I built them first, against the plan. The explorer instead gives a third of the product's puts and changes of deadline a pin on a write that never turns up, and the oracle must not notice. That found a hash's pin beating another app's sorted set. A write in doubt that does turn up is tested by all pairs of commands, by tables with a third app, and for versions by random histories.

`test/lives/pins.go` has since put that write in the model, with no rule in its design: all must be as if it had never run. An island that stays away saves a `SET`, `DEL` or change of deadline, the app then changes the deadline elsewhere, and the island returns after a random history. That [found one bug](../bugs/pin-revived-a-deadline.md). Pins of increments and of edits are not in it, since those count on the write in doubt, or lose to a part of it.

## Repeated IDs

A note names the tally that has its increment, and that tally's count. So whether a value has a twin is one lookup, whatever became of its base. The note's bytes are as they were.

A stock's corrections stopped just short of the size at which its commands are refused. They now have room past that size.

## What the tests found

| Test | Fault |
|---|---|
| Random histories of states | An increment of a `SET … EX` had a plain version, below that of the same cell's end. A count after an expiry left a loser's floored increments behind, and a third island's version fell. |
| All pairs of writes | An uncertain first `INCR` is a life of its own, so the app's later `EXPIRE` left it lasting for ever. A pin now gives it that deadline. |
| The explorer | A conflict lacked increments that had ended in a third island. A version fell when a hash's write archived a string. |

Two differences from the model are on purpose, and the explorer allows them (`test/lives/compare.go`):

- No read has a clock, so a value that loses before its end is logged is a conflict. No host logs a loser's end.
- A loser's timers go to the history with it. Another island's increments of that life, which had expired there, are then not listed, unless some island has shown them.

## Cost

These ran on a crowded machine, where runs of one build differed by a quarter. The first two rows are medians of 12 alternate runs, and the others the best of three.

| `BenchmarkCommands`, `BenchmarkLimiter` | Before | With lives | Bytes in the feed |
|---|---|---|---|
| `SET` | 3.1 µs | 3.2 µs | 67.6, 67.6 |
| `INCR` | 3.8 µs | 3.9 µs | 40.6, 39.9 |
| `SET … EX` | 3.3 µs | 4.3 µs | 79.9, 77.9 |
| `INCR` and `EXPIRE` | 8.5 µs | 11.8 µs | 99, 113 |
| A limiter that keeps two ended lives | 5.1 µs | 15.5 µs | 58, 122 |

On a real mesh, one hot limiter took 377 µs of processor time a write, against 91. Each write carries its ended lives until a roll call lets them go.

Nor did the code shrink. Without its tests and the converter, `record` went from 9,415 lines to 10,609.

A count from nothing names its tally, which took 3 bytes more. Leaving out the tallies' number, and a sum that equals its count, won those back.

I looked at naming a log's first tally of a key by the log alone, which needs no number. A freed key would use that name again, and an old ID's correction would then be taken from the new count.

## Left

- **A write with no token had no name,** so a moved session's pin beat other such apps' writes through the same node. [Every connection signs now](../bugs/renewal-after-a-script-undid-a-delete.md#every-connection-signs).
- **Past about a million IDs in one split,** a resend from its middle still counts twice: `TestOpenAnIDFromTheMiddleOfAnOverfullSplitCountsTwice`. Either side may have run any of its IDs, so both must keep all their notes. At 1,300 IDs a second, refusing new ones would stop the Go client's increments 13 minutes after any node had died. Notes on disk would move the limit to the disk's size, and were not built.
- A stock's ledger still fills after some thousands of hosts or corrected minutes, and then refuses commands.
