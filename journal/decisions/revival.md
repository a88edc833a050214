# A renewed collection comes back with all that expired since

[Lives](lives-of-collections.md) have replaced this design.

**Problem.** A collection expires in the north while the south renews it. The south's head names only the records that it has seen. But a row has one write for each log, so whatever the north has written since has taken the place of those. The collection came back in part.

| Option | Verdict |
|---|---|
| Keep the replaced write in the row, beside the new one | Not built. A limiter's hash expires thousands of times in a split, and no host knows which of those values the other side has. With a bound it guesses, and with none it grows. |
| Move the replaced write to a row of its own, or to the history | Not built. It grows with every expiry, in plain use too. |
| The south keeps what a join replaces, as an orphan | Not built. A row can come before its head, and the south cannot then tell a renewal from having lagged. |
| An heir: a write after an expiry names the records that it replaces, and stands in for them | Built first, and it mended the reported case. Random histories then failed it: a plain overwrite *before* the expiry replaces the named write too. Every overwrite would have had to carry such a list. |
| Bring back all that has expired on that side since | Chosen. Rows do not change, and the rule is 15 lines. |

The price is that a member of a later, expired collection of the north's comes back too. So it does if the merge comes a moment before that expiry, and with no split the renewal would have kept it. The result no longer depends on which came first.

## Wrong guesses

- A `DEL` first named the expired records as deleted, so that no half of a hash could return. A tester had just reported the same rule for `SET` as a loss. A renewed hash now loses to such a `DEL`, and its fields are conflicts.
- Any loser of a key that had ever expired first waited for the floor, so that an early end could be undone. Another island's plain end could then unlist it. A head now names the rows of an early end.

## Checks

`TestEverySavedWriteIsAccountedFor` gives each write one bit of its value. After every step on three sites, each write that a site knows must be shown, listed, replaced by a command that saw it, or past a deadline that it preceded. A renewed collection must be whole, and no version may fall. It shortens a failing history to the steps that it needs.

## Cost

A host's whole work on one write, in µs, from two alternating runs on a busy machine (`BenchmarkMembers`). Allocations did not change.

| | Before | After |
|---|---|---|
| `SET` | 2.7, 2.9 | 2.8, 2.9 |
| `HSET` | 10.8, 8.9 | 9.4, 12.2 |

## Left

These were taken up later: see [the order](../bugs/third-collection-undid-an-expiry.md) and [the counts](windows.md).

- Two sides may each create a collection, and only one give it a deadline. Its members end if that end is logged before the merge, and otherwise get the other's longer life. Beside a `DEL` or another type, [the order of three islands' meetings](../bugs/third-sites-hash-dropped-a-doubted-delete.md) can still matter.
- Counts that two sides begin after different deadlines have different eras, and do not add up. Folding the running eras was reasoned out and not built: a version would fall when one of them ended.
