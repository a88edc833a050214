# A large site's caches share its keepers

**Problem.** In `--random 302 --full`, the sites of 55 to 63 nodes waited 13 to 15 s in a merge, and those of 16 to 34 under 9 s.

## How it showed

A traced build gave a line a second from each node. On a machine that had lost 5 to 7 cores:

- The one keeper that served such a site made 8 to 60 passes a second, with up to 0.5 s for one. It got 0.35 to 0.58 of a core, and always wanted more. The site's two spares had no such waits.
- A keeper has at most 4,096 requests on their way. With 4,400 writes a second, that is the limit once answers take 0.9 s. The host's inbox was then mostly empty.
- Credit is shared by keeper. So the largest sites bear all of any shortage.

## The change

A site uses one keeper for each 32 of its caches, of those that are equally good. A cache picks by a hash of its ID (`cache/source.go`). [An earlier trial](starved-nodes.md) shared every site's caches, which tripled wake-ups for no gain. So a small site still uses one.

| 62 of 72 nodes at one site, 7 cores, one run each | Longest wait at a split, s | Refusals | Keepers' processor time, s |
|---|---|---|---|
| Before | 9.0 | 391,833 | 84 |
| Now | 4.1 | 11,836 | 98 |

That site has 12,000 writes a second, which is nearly three times a real one's. 160 storms on sites of 8 to 20 nodes passed with one keeper for each three caches.

In [a full-size run](a-shortage-in-order.md#at-full-size) with this and other changes, no site waited over 3.3 s. Another lost up to 14 cores, and collapsed.
