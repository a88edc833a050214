# A new count keeps the expired one, dormant

**Problem.** A counter expires in the south while the north renews it. The south's marker keeps its tallies, so the merge adds them. But a new count there replaced the marker, and the south's increments from before the expiry were then nowhere. A field or a score did worse: it has no timer of its own, so its renewed count was never added.

| Option | Verdict |
|---|---|
| List the expired count as a conflict, from a [shelf](../bugs/write-after-an-expiry-erased-a-renewed-member.md) | Not built. The total stays wrong, and a string would need rows. |
| Keep every expired window until the merge | Not built. A limiter has thousands in one split, and each increment's record would carry them all. |
| Keep only the last window | Not built. The other side has the first. |
| Keep the first to end after each parting, and the last if no node is away | Chosen. The last is for a split that the host has yet to notice. |

A parting is a node's leaving, a new host or a carried file, as for shelves. Here it also lasts through the merge. Once every node is back and merged, the next window drops all the rest.

A string's window wakes when a renewal of its era comes, or when the value has any other part of it. So a third site's increments count in either order. A row's names the write that expired, and wakes when [a renewal](../bugs/expired-field-joined-a-new-count.md) has brought that record back. That happens on reading, and the next write of the row takes it in. No chore does, since a chore's copy of a score would outlast a third site's `DEL`.

## What failed

- The store first listed such rows with a collection's rare extras, which it drops when nothing is untidy. A sorted set's index then kept the old score. A flag now has a revival judge all the members again.
- Rows first woke only by their head. A third site's count, which had the same window in it, then became a conflict.
- A write on a forked row dropped the other site's expired count. It now keeps that too.

## Left

- A key keeps 32 windows, the oldest 16 and the newest 16. With no bound, a dead node beside a flapping one would grow a limiter for ever.
- A member's later windows that expired in the split are left out, as a string's are. If another parting fell between, they are listed as conflicts.
- With three sites, a member's count can be a conflict, or repeat a part of the total in one. That takes two sides that each let it expire twice.
- If a key was idle for several rounds of freeing, and the host changes between its expiry and the new count, the renewed value is still a conflict. See below.

## An idle key

A count on a marker that was last written several [rounds of freeing](../../docs/merging.md#deleted-keys) ago takes a blank base, since another host may have freed it. That base beat the renewed value. Now, while a node is away, a marker from the host's own log that is not in its floor goes on in a new era: no other floor can have it. Dating every marker by its deadline would cover a change of host too, but would delay the freeing of every expired key. It was not built.
