# Many users travel behind the view, and those users wait

**Problem.** Each link began with the whole table, so that a revocation came before any data. With 100 users and 1 Mbit/s, that kept two hosts for up to 3.1 s after a heal. It also forced a limit that deleted users filled.

| Option | Verdict |
|---|---|
| Send hashes of 32 buckets, and the users that differ ahead of the view | A model-run reviewer's trial held on 10 seeds of 10. But if most users changed in the split, each link carries most of them again. Kept for up to 2 KiB. |
| Put a hash of the table in each advert | On paper: every edit floods an advert for each node, and leaves get adverts late. |
| Keep a link from opening until its users have come | On paper: that is the same delay. |
| **Offer the rest, fetch one copy on the feed's stream, and warn the nodes behind** | Chosen. |

A warning names hashes, and a node remembers the hashes that its table has had. So the side that is simply newer does not wait. The fetching node repeats its warning, which lapses after 2 s. An explicit cancel would need a tree, and links are often released just after a merge. 0.4.0 cannot pass a warning on, so below feature level 2 all that differs still goes ahead.

An empty table sends nothing: the view's first message says so. At first it sent 4 bytes, which was enough to take four simulated tests of thin or slow links past their limits.

| Heal over 1 Mbit/s | Before | After |
|---|---|---|
| 100 users, real processes: the last lock granted twice | 2.3 to 3.1 s | 0.1 s |
| 250 users, simulated: one host within 2 s | No | Yes, and nobody waits |
| The same, all changed on one side or both | No | Yes, and users wait for 0.2 to 0.7 s |

A model-run tester then found long waits on thinner links, also for unchanged users, who share the buckets. Each gateway fetched its own copy, and sent its warnings back across the link.

| Users waited, simulated | 100 changed, 64 kbit/s | 200 changed, 128 kbit/s |
|---|---|---|
| At first | 25 s | 7.2 to 9.4 s |
| No warning to the node that offered | 11 s | |
| Also one copy for a site | 8.5, 9 and 25 s | 3.9 to 5.9 s |
| Also zstd for S2 | | 1.7 to 4.8 s |

On real processes, 64 kbit/s went from 19 s to 10, which is still over 5. With one user changed, the simulated site has no host for 9 to 10 s after that heal either. The stream of writes saved up to 5 s there, but would hold up elections. Hashes of single users would spare the unchanged ones, and were not tried.

## Which stalls put a node in doubt

Waiting for a proof after every stall would hold up the writes of starved nodes in every mesh. So a mesh with no users heeds only stalls of 1 s, and after a start it trusts any host's proof. `ACL` gets neither relief, since it can make a moment's rights last. One gap is left: a whole site, with its host, that was off during a mesh's very first change serves data to `default` until its link to the others is up.

The check is a few atomic loads for each command. `BenchmarkPipeline` with 20,000 commands, four runs on three shared cores, could not tell it from noise: `GET` took 769 to 1,420 ns before and 855 to 1,056 after, and `SET` 8.4 to 9.9 µs before and 7.8 to 10.8 after.
