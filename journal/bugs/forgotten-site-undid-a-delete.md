# A forgotten site's earlier write undid a freed delete

**Problem.** A site is cut off, forgotten, and writes on. The others delete keys and free the markers. At the heal its earlier `SET` brought a key back, as did its increment of a counter that had never been set.
Its increments of a new key went to the history, in place of adding up. [Freeing](../decisions/freeing-deleted-keys.md) had left these open, since a store could not tell a freed key from one that was never written.

| Option | Verdict |
|---|---|
| Keep markers for forgotten nodes too | Exact, but one dead node would fill the store. |
| Keep a hash and a stamp for each freed key | Exact, and a fifth of the size. It still grows for ever, since any later delete may have to beat the site's write. |
| Send every write from before the floor's time to the history | No memory. But all of the site's new keys would go there, after a single delete. |
| A table of fixed size, with the latest delete of the keys that share a slot | Chosen. It is nearly exact while few keys are freed, and becomes the last option as it fills. |

The first three were weighed on paper.

**Fix.** Each freed key raises 3 of 65,536 slots to the stamp of its delete (`storage/store/freed_times.go`). The least of a key's slots bounds its last delete.

- A write on an earlier base that meets no sibling is taken as a loser, and is never shown (`record/outlived.go`). It ages from the floor's time, not from its own.
- A new counter's blank base takes in the increments on any base since that bound (`record/blank.go`). So a deleted counter's do not count, and a new key's do.

Stores need not agree on the table. If one takes a write for a loser, the record that archives it ends it on all.

**The danger** is a copy that gets the floor's times from the feed ahead of the old values. It would take those for a forgotten node's. So the floor now says how many records it has, and only a holder of all of them judges.

| Keys freed since the site wrote | Of its 1,000 new keys, those that go to the history |
|---|---|
| 1,000 | 0 |
| 10,000 | 34 |
| 100,000 | About 970, by calculation |

**Cost.** 512 KiB on a keeper that has freed a key. The slots in use are in each checkpoint, and in a parcel for a copy that lacks the floor.

**Tests.** `TestAForgottenSitesWritesMergeAsIfNothingWereFreed`, also after restarts and with every copy replaced. All three fail with an empty table. `store/freed_times_test.go` has the figures above, and the copy with part of the floor.

## Left: a version can fall

A missing key's version is the floor's time, and the site's new key has an earlier stamp. `TestOpenAForgottenSitesNewKeyLowersItsVersion` still expects that. Two designs were worked out, and neither was built.

- **Take a missing key's version from the table.** No version would then fall. But all nodes must show the same one, so hosts would have to log the table, every parcel would carry it, and each cache would need its own for a change of keeper.
- **Hide the write, and have the host stamp it anew.** A session that brings the site's token would miss its own write until then, which is worse.

## A second look

Three more were weighed for that and for `TestOpenAForgottenSitesNewKeyLosesToTheDeletesOfOthers`. None was built.

- **Mark a write that creates its key, and let no freed delete beat it.** New keys would survive any number of deletes. But a lock that both sides had made, and one had later deleted, would come back with no conflict listed. The version would still fall.
- **Free nothing for a forgotten node that is not written off, until the store is nearly full.** That is exact until then, and no better afterwards. Every mesh with one dead node would run at its limit.
- **Keep each freed key's hash and stamp on disk, until the node is written off.** That is exact for values, at about 16 bytes a delete. An import would have to read the disk, and every new copy to fetch that file. It is the likeliest way, and needs a new format.

## Freeing now waits for the write-off

The first table rejected this because "one dead node would fill the store". That overlooked that `forget` has two strengths. The plain one promises that a returning node's writes merge as usual.
`--lost` is the operator's word that it never will, and the manual's steps for retiring a node already end with it. Outcomes, stocks and ties all wait for that word. Freeing alone did not.

No round now begins or ends while a forgotten node has a folder that is not written off (`Mesh.MayReturn`). A full store's refusal names those nodes.

| The site is | Version falls | Of its 500 new keys, missing after 8,000 deletes |
|---|---|---|
| Forgotten, before | Yes | 20 |
| Forgotten, now | No | 0 |
| Written off, and returns even so | Yes | 20 |

**Tests.** The `forgotten` case of the two tests, which are now `TestOpenAWrittenOffSites…`. Their trigger, and three tests of the table of freed keys, now write the site off.

**Cost.** An operator who forgets a dead node, and ignores the status's request for `--lost`, gets no deleted key freed.

**Left.** After a false write-off, a store of bounded size cannot tell each freed key from one that was never written, so the table must err to one side.
Freeing does not wait for the old folder of a node that runs on a new one, which has the same effect if it is put back with writes of its own. Waiting would let any cache that starts empty stop the freeing, with no operator at hand.

No table of b bits is exact. There are more sets of freed keys than 2^b, so two of them leave the same table, and some key is in only one. The site's earlier write of that key must lose after the first run, and stay after the second. The nodes of the two runs hold the same, so they answer alike. Only keeping something for each freed key avoids that, which the write-off is there to end.
