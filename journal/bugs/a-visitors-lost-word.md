# A visitor's disk kept its word that it had not met a site

**Found by** reading [the design](../decisions/when-a-life-may-go.md).

**How it showed.** Site b is away, and node v has saved that it has not met b. It then leaves alone, gives b a count that lasts 30 s, and loses power. Its old island counts 20 more, and b renews the key. If v starts with that word still on its disk, the expired life is dropped, and the heal gives 3,001 for 3,021. There are two ways to keep the word.

## A failed disk: fixed

**Cause.** A link with such a node waits until the word is off the disk. It did not wait for a failed one, which would have kept a gateway from healing a split.

**Fix.** It waits until a neighbour has the advert which says that the disk has failed. A node that sees such a member leave or restart takes that as a meeting with all.

| Option | Verdict |
|---|---|
| Always wait for the disk | One gateway's full disk would prevent a heal. |
| Wait until the island has saved a report of the meeting | An island with one working disk saves nothing, and needs the heal most. And the host claims anew before the link is used. |

**Test.** `TestACountOutlastsItsExpiryIfItsVisitorsDiskHasFailed`. Both of its cases gave 3,001.

**Cost.** A node whose disk fails after it has lost every link joins none of the nodes that it had vouched for, until the disk works or it meets another. Each departure with a failed disk holds one more life of each busy key while a node is away.

## A snapshot from after the last contact: two runs that look the same

Node v's disk is snapshotted as it is cut off, at 0 s.

1. It loses power at 0 s, and starts in reach of its island at 10 s. Site b is dead.
2. It runs on, and gives b the count. At 9 s it is rolled back, and starts in reach at 10 s.

Its folder and all that its island hears are the same. Only b knows, and b is away. Run 2 needs the life to stay until b is back. In run 1 b never comes back, and every restart of any node is another such run, each with the lives of its own time. Any one of them may have been the visit, so no summary of them will do.

**This is a trade, and both sides were run.** If a node doubts its word at each start, the total is 3,021. That is one line, and it would let the waiting links go too. But take one dead node, and one that restarts every 6 s, as `TestALimitersKeyStaysSmall` does. Today a limiter's keys stay under 1.2 kB through 1,920 windows. With that line the same run, which has 160 restarts, ended early with a limiter's write that was not saved in 5 s. Only the dead node's return or write-off lets those lives go. A dead node and some restarts are usual in a large mesh, and the manual already says not to restore a snapshot.

| Other option, on paper | Verdict |
|---|---|
| Put such lives in the history | Each restart would list every timed counter and collection in the store, once it had expired. |
| Doubt only after a long absence, and have a lone node wait that long before it meets anyone | A reboot is longer than any wait that apps can bear. |

`TestOpenASnapshotHidesAVisitToAnAbsentSite` shows it. It is one more result of [that snapshot](../decisions/runs-that-look-the-same-mesh.md#a-snapshot-from-after-the-last-contact).
