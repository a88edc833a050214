# A large site holds on to a late feed, but not for ever

**Problem.** [Leaving the feed](beyond-the-feed.md) at once suits a small site, and is [an outage](../bugs/a-dip-took-large-sites-off-the-feed.md) for a large one. At the start of a dip, no node can know whether it will last.

| Option | Result |
|---|---|
| Delete the sender's early word (`Narrow`) | Not taken. Every small site would leave a second later, and a dip of 2 s is judged thin anyway |
| Leave only if the commands take less than the feed | Not taken. Answers come by the feed, so a large site behind a link that stays thin would wait 12 s |
| Hold on until the feed is 1.5 s behind | On a link with most of the feed's rate that takes 6 s. Simulated `truly-thin-link`: 2.2 s from 0.9, and 0.6% of reads refused |
| Also leave after 3 s of lateness with no gain | Simulated: 1.5 s, and none refused. Real: 2.6 s from 1.2; with 40,000 reads a second, 4.0 s from 1.8 |
| **The same after 2 s** | Simulated with 40,000 reads a second: 1.7 s from 1.4, and 1.9% of reads refused from 2.2. A rejoin over that link: 2.6 s as before, and 3.3% from 3.7. Real `off-feed-swamps-gateway`: 1.7 s, no keeper left, and 0.4% of reads refused, which was not traced |

Each figure is one run, and the real ones had four cores of a busy machine.

With the limit of 3 s, `off-feed-swamps-gateway` waited 1.6 s and refused no read (0.6.0, as reported: 13 s and 21%). `off-feed-reads-fill-link` refused none, and 0.6.0 1.5%.
Two runs of the first at a load average of over 100 failed with no keeper off the feed: the gateway could not carry even that.

**Cost.** A large site behind a link that stays thin leaves about 2 s later, and its writes wait longer meanwhile. After that it fares as before. A small site leaves as before.
The test of a dip in a merge first allowed a write 2 s. One seed of ten took 2.07 s, so it now allows the promised 5 s.

**The estimate is rough.** A command counts as 50 bytes, so a site that reads large values, or many keys in a command at a keeper, can pass for small. It then leaves at once, as before.
The limit is half of the feed's bytes, since at full size a gateway's loop fills before its link does.

**Not built.** Moving the waiting batches to the backlog, instead of dropping them. A site would then need no parcel to come back, which is what a starved gateway lacks the time for.

**A weakness that this showed.** At first every offer had two more bytes. That alone, with no other change, made a write wait 5.8 to 6.1 s in one or two of the six runs of `TestALinkOfAThinChainGivesWayToASatellite` with a gap, whose limit is 5.7 s.
Offers now carry them only when they say something, and those runs are as before. The long wait was not traced, and any change of timing can bring it back.

Another change of timing let a path with 30% loss pass a trial between two bursts, and a write waited 1.008 s in `TestTheFeedGoesRoundALinkThatLosesInBursts`. A path that was found thin through loss must now pass two in a row.
