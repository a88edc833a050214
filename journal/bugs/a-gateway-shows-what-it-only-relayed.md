# After a thin link fails, a gateway shows writes that its site gets up to 2 s later

**Not fixed.** It is not yet decided whether the product or the checker is wrong.

**Found by** `TestAnIDThatWasSavedOverAThinLinkRunsOnceAfterACut`, once, as a stale read. 4.5 s after the cut the gateway showed a write from 2.7 s before it. 0.7 s later another keeper of its site gave the older value. That build is gone. Three builds close to it pass that seed, and a later one passes seeds 1 to 10.

**The same by a script,** on both seeds tried. Under `deadEnd(5)` with reads, thin the link. After 5 s, set 12 keys at `road-1` and read them at `isle-1`. Cut the link 2.5 s later, and read at `isle-0` and `isle-2` only once neither serves through another.

| After the cut | The copy of `isle-0` | `isle-0` gives | `isle-2` gives |
|---|---|---|---|
| From 4.6 or 4.8 s | old | new | old |
| From 5.4 or 6.2 s | new | new | new |

**Cause.** The gateway remembers the answers that it relays, and never goes back on them. It gives them to its island only once an epoch has been steady for 2 s (`role/cache/gifts.go`). The other keepers return to their own copies before that.

**Why the checker objects.** It takes a keeper that shows a write for a holder, unless the record has that keeper answering its own app through another node (`mayRemember`). The record has no relayed answers. So it passes the same reads if an app of the gateway has read the key over the link, and flags them if an app of another node has.

**Ways out.**

- The checker counts the answers of all nodes that may have gone through that keeper. The promise is only that each side of a split serves what it has.
- Or a keeper stays on its gateway until that one has given all that it remembers.
