# Claims: an app's own SET does not replace its later increment

**Problem.** [Floors](../bugs/increment-after-doubt.md) left two cases. An uncertain `SET closed` beat the app's later `INCRBY 5` (`sessions/doubted-text-replaces-increment`).
So did a `SET 100` that had no answer, once the app had moved with its token (`sessions/unanswered-set-replaces-increment`). Both need to know whose `SET` has won, or they would undo other apps' writes.

**Design** (`record/claim.go`). A `SET` or `DEL` with a token has its *author*: 16 bits of a hash of session and node. A token lists the nodes that it has left.
An increment after a move makes a *claim* about that author, and one after a doubt about the node's text, which a value names already. Each claim repeats all increments from then on, for each origin.
On reading, those count on a winner that the claim is about. Over text, the counter starts from the value that the app saw, in an era just above the text, which becomes a conflict. The join is unchanged, and there is no repair write.

Claims repeat tallies and do not split them, so they can be dropped. The next increment does that once the host has met every node that could have the `SET` (`retry/attendance.go`). A node that went off long before blocks nothing, unless the app came from it.

**Options not built.**
- A session in each tally, as the triage proposed: 10 bytes on every key, and a tally for each session that ever counted, for good.
- Letting the counter outrank the text under its own base. A third island's `SET` can replace increments that were counted, so the version falls. A claim's increments are stamped above the text, so whatever replaces them wins.
- A hash of the doubted value in the token. The node is as good, and the Go client needs no change.
- The node alone as the author costs nothing, but adds the increments to the recount of any app on that node.
- Dropping the oldest claim when a counter is full lets a version fall, so the newest is left out.

**Tried and undone.** A `DEL` of a missing key after a move left a marker. A marker has no claim, so it also beat other apps' `SET`s, on every key.

**What the property tests found.** Random histories now have claims. At 20,000 each they showed three faults of deadlines, none of which needs a claim.
A counter that started again after its end dropped its increments with a floor, and so did a deadline on a winning text. Both let a version fall. And a loser to a counter that had started again never aged.
After the fixes the laws of the join held for 15,000 histories each.

**Cost.** `BenchmarkCommands` on 1,000 keys, in instructions with no garbage collection, since a busy machine varied the times by half.

| | Before | With claims | And ops passed by pointer |
|---|---|---|---|
| `SET` | 17,252 | 17,720 | 17,246 |
| `INCR` | 20,563 | 21,159 | 20,623 |

The best of 40 timed runs was 6% slower for both, and the medians 10% faster for `SET` and 5% slower for `INCR`. A write allocates 16 bytes more. With no token, a key and its feed are as large as before.
By the encoding, a `SET` with a token takes 2 bytes more in memory and 5 in the feed.

**Left.**
- A counter holds 64 open claims, and takes one for a move inside the island only while it has under 8. A node that goes off for good keeps the claims of that moment open until it is forgotten.
- An app that ignores the reply to `ATOLL.SESSION`, and moves again with its older token, names the wrong node.
- One pair of sessions in 65,000 shares an author. The increments then count on the other's recount.
