# Transactions, edits and floats

**Problem.** `MULTI` was refused, so redis-py's default pipeline and Django's `set_many` failed, and nobody could write a transfer. `RENAME`, `APPEND` and `MSETNX` had no op either.

## The request

A request was already a list of ops that a host runs in order, into one batch. So a transaction is its commands' ops in a row, with three additions:

- `Require` tests a key, and skips the ops behind it if that fails. It serves `WATCH`, `MSETNX`, `RENAME` and `COPY`.
- `Read` gives a key's value and deadline. The app's node then runs the ordinary read command on that.
- An edit or a copy becomes a `Set` on the host, with a condition that always holds. That keeps the old value's [ties](whole-reads.md).

Only states are logged. A new type joins by giving its ops a case in the sequencer. A script could send its effects behind a `Require` for each key that it has read.

| Option | Verdict |
|---|---|
| Send the commands' text to the host | Not built. The host would parse, and every stage that goes by an op's key would need the command table. |
| Read at the app's node, and send writes under a version | Not built. A busy counter would fail again and again, and its increments would not add up. |
| Queue commands when their turn comes | Not built. `MULTI` would be a barrier, with a round trip for each transaction of a pipeline. |
| Queue them in the parser | Chosen. A command can then be refused later, for its rights or for being late. So `EXEC` runs only if a count shows that each part passed. |

A transaction that only reads is served like `MGET`, since a `Read` puts its value in every keeper's feed twice. `ATOLL.EXEC` packs a transaction into one command, so `ATOLL.ONCE` and the Go client's retries work unchanged.

## Reads on the host

A host can hold half of a transfer, as any keeper can. `TestTransfersAddUpInEveryReadThroughCutMerges` cuts merges short for 45 s.

| The host's check | Result |
|---|---|
| None | Both seeds showed half of a transfer within 18 s. |
| That of `MGET` | No half. Two seeds served 293 and 297 reads. But an uncut merge refused a transaction that read two keys which the other side had changed. |
| The same, less the records that the host has asked about for these keys | No half in 16 seeds, which served 273 to 803 each. That transaction runs. Chosen. |

## Floats

`INCRBYFLOAT` first merged as a `SET`, so one side's additions went to the history. A tally now has a fraction of 17 decimals, which is what Redis prints. The host adds as x86 Redis does, and tallies the exact difference between the two texts. So replies match Valkey's, and sums do not depend on their order. A value such as `10.5` is now a number to [floors and claims](claims.md), and no longer a text.

The first version made two functions recursive, which moved a buffer to the heap: 24 bytes more for every write, and 2.9% more instructions for `INCR`.

A refused transaction of sums near 10⁴⁹⁰⁰ took over 50 ms. Under an ID the host also ran all 1,000 ops before it looked at their size. It now stops at the first op past a limit.

## Measured

Instructions by Valgrind, with the collector off. Each change is compared with the commit before it.

| Change | Host, `SET` | Host, `INCR` | App port, `GET` | App port, `SET` |
|---|---|---|---|---|
| Strings and keys | +0.2% | +0.2% | 0.0% | +0.3% |
| Transactions | +0.1% | +0.1% | +0.3% | +0.1% |
| Fractions | +0.3% | +1.8% | +0.2% | +0.4% |

Allocated bytes did not change. Nor did the encoding of a plain value or counter. A claim takes one more byte.

Transfers of two increments a second, on 1,000 keys with Zipf traffic. Three keepers, a cache, Valkey 9.1 and the client shared four cores of a busy machine. Valkey synced each write to one disk, and Atoll to three in turn. These are the ranges of three alternating runs of 1.5 s, and the keys added up to 0 after each.

| Load | Keeper | Cache | Valkey |
|---|---|---|---|
| 1 client | 259–356 | 269–319 | 783–1,070 |
| 50 clients | 6,183–8,016 | 5,295–6,648 | 13,840–18,489 |
| 50 clients, 16 in a pipeline | 34,929–38,648 | 34,436–36,860 | 97,584–123,465 |

## Two wrong answers, mended later

- Under one ID in two islands, a transaction or a float counted twice. A note now has a count for each key, with its fraction and its distance from the note. One ID's [corrections](once-in-two-islands.md) are one write of several keys. A lone increment's note is as short as before.
- A departed client's transfer was dropped if a rival had set one of its keys, since the guard gave one answer for "overwritten" and "cannot tell". Now an overwritten key is left alone and the rest runs. Where it cannot tell, as after a rival that read the old count, all the increments run. The first mend trusted a `SET` that was still in flight, and lost half the transfer if that was refused. It now waits for the writes before it. Conditions stay, and stand for the ops that are left. A lone `INCR` behind an `INCRBYFLOAT` was dropped too.

**A departed client's command** used to be left out if it had an ID, or if a rival had changed a key that it tests. The rival may be another app's, so that lost honest writes with no fault.

- The old value is gone, so such a command cannot go first. Running it on the new value while sparing the rival's key gives a state that no order has: a `RENAME` would leave both keys. So it runs last and whole, which is the order of arrival and what Redis does. If the rival was its own app's next write, it can undo that.
- One with an ID goes first like any other. Its ops are then not those that a retry has, so its note keeps no answer. A retry gets `UNCERTAIN`, and the outcome is `SAVED`. If its rivals hide all of it, the data is the same either way, and the ID stays unused.

**Left.** A loser does not name its transaction.

The limit of 1,024 commands stays. It also bounds requests on the wire, the host runs a request without a pause, and the guard searches 4,096 entries for each contested op. The limit on bytes would stop a pipeline at a few thousand anyway. A higher one was not measured.
