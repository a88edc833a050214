# Journal

Why Atoll is built as it is. Each entry gives the problem, the options that were tried with their numbers, and what failed.
An entry describes the code as it was when written, with the paths of that time. The [manual](../README.md#manual) describes today's product.

## Decisions

### Links and views

- [Why links have their own transport](decisions/transport.md)
- [Repairs: sliding-window error correction, not repetition](decisions/loss-recovery.md)
- [Thin links: the floors that kept a queue standing](decisions/thin-links.md)
- [A site behind a thin link keeps its collections whole](decisions/rows-over-a-thin-link.md)
- [One rule for a link's rate](decisions/one-rate-rule.md)
- [Sparing a very thin or idle path](decisions/sparing-a-path.md)
- [A site that lost a thin link could not read its own collections](bugs/cut-site-refused-its-collections.md)
- [A damaged keeper went back beside a stale one](bugs/damaged-keeper-went-back.md)
- [After a cut merge, a `DEL` erased members that its island had never had](bugs/del-after-a-cut-merge-erased-unseen-members.md)
- [After a cut merge, a `DEL` erased a stream's entries that its island had never had](bugs/del-after-a-cut-merge-erases-unseen-entries.md)
- [A write erased a member whose head had come ahead of its history](bugs/head-ahead-of-its-history-lost-a-member.md)
- [A vacated head lost to a third site's, and took its members with it](bugs/vacated-head-lost-its-members.md)
- [An emptied collection existed until the heal](bugs/emptied-collection-existed-in-a-split.md)
- [A node below its floor could not read what it had just set](bugs/floor-refused-keys-set-since.md)
- [With its disks full and a node away, an island refused every read](bugs/full-disks-and-an-absent-node-refused-reads.md)
- [A late merge refused each key until all had come](bugs/late-merge-refused-the-keys-to-come.md)
- [Just after a split, pops and scripts ran on older members than their app had saved](bugs/new-host-ran-scripts-on-old-members.md)
- [Nodes gave different versions of a pinned key](bugs/nodes-differed-on-a-pinned-version.md)
- [A Go client of 0.4.0 was refused after a doubt by a fast clock](bugs/old-go-client-dropped-its-seal.md)
- [`status --wait` never ended on a standby that was too small](bugs/outgrown-standby-never-settled.md)
- [A stuck modem, a lossy radio and a rejoin by satellite](bugs/real-links.md)
- [Views: flooding, neighbours and probing](decisions/views.md)
- [Beacons: one node speaks for its island](decisions/beacons.md)
- [Search before a second host leads](decisions/searching.md)
- [A site feeds at most six others](decisions/fan-out.md)
- [A failover does not wait for the slowest neighbour](decisions/verdict-on-a-silent-host.md)
- [Trust a peer only while it hears this node](decisions/unheard.md)
- [A side parted from a path that was serving it](decisions/parting-as-a-last-resort.md)
- [Copied folders](decisions/twins.md)
- [Forgetting is a count that only its node can undo](decisions/forgetting.md)
- [A later secret carries the mesh's name](decisions/changing-the-secret.md)
- [Upgrades with no stop: wire versions and the feature level](decisions/feature-level.md)
- [Surveying links instead of flooding their figures](decisions/status-survey.md)
- [The status adds a write's time up from its parts](decisions/where-a-writes-time-goes.md)
- [A node, not the page, follows a merge](decisions/story-of-a-merge.md)
- [A node runs only with a secret that Atoll has drawn](decisions/only-drawn-secrets.md)
- [An island of one](decisions/an-island-of-one.md)
- [Why a heal's writes wait](decisions/long-passes-and-links.md)

### Election and the write path

- [Calls and openings travel in adverts](decisions/election.md)
- [An origin is a baton that the standby hands on](decisions/origins.md)
- [The standby syncs first, and its marks settle every write](decisions/standby-first.md)
- [The standby is in the host's site](decisions/standby-place.md)
- [An OK at the host's site waits for another site](decisions/offsite-ok.md)
- [An answer counts only if the next host built on its write](decisions/an-answer-counts-only-if-built-on.md)
- [A tail that turns up late gets no answers](decisions/late-tails.md)
- [Batches: a short gap, no coalescing, light compression](decisions/batches.md)
- [After a stall, whose writes go first](decisions/after-a-stall.md)
- [What sets the tail of a write, and how the trade-offs were measured](decisions/write-tail.md)
- [A host behind a thin link stopped the whole island](decisions/host-behind-a-thin-link.md)
- [A site beyond the feed serves through the keeper above it](decisions/beyond-the-feed.md)
- [Waits that the guards added](decisions/short-waits.md)
- [A backlog goes at the pace of its answers](decisions/draining-a-backlog.md)
- [Writes go against credit from the queues on their way](decisions/credit.md)
- [A few compare-and-sets set the longest wait](decisions/last-of-the-backlog.md)
- [The field drills before release 0.4, and a count of timers](decisions/field-drills-before-the-release.md)

### Reads

- [Proofs are pushed down the tree, and restated on each child's clock](decisions/freshness.md)
- [One read barrier in place of seven exemptions](decisions/read-barrier.md)
- [Accounts in adverts, and silence in proofs](decisions/accounts.md)
- [One mechanism for reads that show no half of a command](decisions/whole-reads.md)
- [Scans](decisions/scans.md)
- [Watches](decisions/watches.md)

### Data and merges

- [What keepers remember of collections for a written-off site](decisions/residue-of-dropped-lives.md) (undone)
- [A blocked pop holds its job in its row](decisions/holds.md)
- [A carried file is a merge that was cut short](decisions/carrying.md)
- [A key's state](decisions/key-state.md)
- [Backlog moves as named parcels, relayed before they are whole](decisions/parcels.md)
- [Uncertain answers and stalls with no node lost](decisions/quick-merges.md)
- [One value for a version, and restores that drop nothing](decisions/versions-and-restores.md)
- [Dismissing and removing history](decisions/removing-history.md)
- [Wrong wall clocks](decisions/wrong-clocks.md)
- [Expiry: an end is a write on the value's own base](decisions/expiry.md)
- [Disk format 6: optional parts, and room for more types](decisions/format-6.md)
- [Freeing deleted keys](decisions/freeing-deleted-keys.md)
- [Only the host asks for keys' states](decisions/host-asks.md)
- [A merge takes what live work leaves](decisions/merges-beside-live-work.md)
- [Heals on a machine with nothing to spare](decisions/heals-on-a-full-machine.md)
- [What a merged key costs](decisions/cost-of-a-merged-key.md)
- [Transactions, edits and floats](decisions/transactions.md)
- [A stock that cannot go below zero](decisions/stock.md)
- [Lua scripts: counted steps at the host](decisions/scripts.md)
- [One budget for a request, and a warning before a long turn](decisions/work-of-a-request.md)
- [Hashes, sets and sorted sets: rows under a head](decisions/collections.md)
- [A renewed collection comes back with all that expired since](decisions/revival.md)
- [One check that a collection is whole, and rows that come ahead of a merge](decisions/whole-collections.md)
- [Streams: an ID that stands for a set](decisions/streams.md)
- [How a group's commands merge](decisions/groups-in-a-merge.md)
- [Counts after different deadlines add up](decisions/windows.md)
- [A new count keeps the expired one, dormant](decisions/dormant-counts.md)
- [What a second reader found in collections and scripts](decisions/testing-the-types.md)
- [What a new tester found in streams, carrying and lost collections](decisions/testing-streams-and-carrying.md)
- [Old data converts as it is read, one sibling at a time](decisions/converting-old-data.md)
- [Collections merge by lives](decisions/lives-of-collections.md)
- [Strings and counters merge by lives](decisions/lives.md)
- [One set of rules, and an upgrade by a split and a merge](decisions/one-set-of-rules.md)
- [An answer shows only rows that its keeper holds, or that come with it](decisions/rows-behind-an-answer.md)
- [Stream readers: each writer's order, and an error for an ID that says too little](decisions/stream-readers.md)
- [When a life may go](decisions/when-a-life-may-go.md)
- [Drill a family, not a file](decisions/a-family-of-drills.md)
- [An overload ends when its cause does](decisions/an-overload-ends.md)
- [How many freed keys a keeper remembers for a written-off site](decisions/freed-keys-of-a-written-off-site.md)
- [Thirty islands that meet at once (open)](decisions/many-islands-at-once.md)
- [One order for a stream, and a detour after a cut](decisions/one-order-for-a-stream.md)
- [A node starts a key's writes in the order in which it has parsed them](decisions/order-of-arrival.md)
- [Any keeper can build the rest of a cut parcel](decisions/rest-of-a-cut-parcel.md)
- [A second reading of the rows that were closed](decisions/second-reading-of-the-closed-rows.md)
- [Small sites that come and go](decisions/small-sites.md)
- [When a parcel is joined](decisions/when-a-parcel-is-joined.md)
- [Freeing while nodes are away](decisions/freeing-while-nodes-are-away.md)
- [Lists are rows named by their pushes](decisions/lists.md)
- [A host archives idle losers](decisions/shedding-losers.md)
- [The wrong answers that are left](decisions/wrong-answers-that-are-left.md)
- [An uncertain turn of a list stays open](decisions/turned-lists.md)

### Sessions and retries

- [Safe retries](decisions/safe-retries.md)
- [A session's uncertain write must not replace its next one](decisions/session-order.md)
- [A doubt about one key picked the winner of another](decisions/floors-by-key.md)
- [Pins: outranking a write in doubt without a new base](decisions/pins.md)
- [Claims: an app's own SET does not replace its later increment](decisions/claims.md)
- [An ID that ran in two islands counts once](decisions/once-in-two-islands.md)
- [The guard against resends let them through, and refused honest increments](decisions/resend-guard.md)
- [Resent pipelines](decisions/resent-pipelines.md)
- [The guards against held and resent writes refuse honest ones (open)](decisions/guards-refuse-honest-writes.md)
- [The app port doubts a command only after a fault that its node has seen](decisions/doubt-only-after-a-fault.md)
- [Caveats that covered faults](decisions/stock-retries-and-caveats.md)
- [Long pipelines and old clients](decisions/long-pipelines-and-old-clients.md)
- [A closed client's write: keep the guards, and drop nothing in silence](decisions/closing-changes-nothing.md)
- [Runs that look the same: clients, watches and files](decisions/runs-that-look-the-same-clients.md)
- [Runs that look the same: clocks](decisions/runs-that-look-the-same-clocks.md)
- [Runs that look the same to the mesh](decisions/runs-that-look-the-same-mesh.md)
- [A blocked pop keeps its job in the log](decisions/pops-keep-their-jobs.md)

### Storage

- [Room for a checkpoint, whatever a merge brings](decisions/room-for-a-checkpoint.md)
- [The store's layout](decisions/store-layout.md)
- [How the log reaches the disk](decisions/disk-log.md)
- [Guards for a log's end, and a second parity](decisions/guards-and-second-parity.md)
- [History on disk](decisions/history-on-disk.md)
- [Files taken from a running node](decisions/lost-files.md)
- [A spare `meta`, several faults in a checkpoint, and copied folders](decisions/spare-meta-and-several-faults.md)
- [A keeper's start](decisions/start-time.md)
- [A site that starts after a power cut](decisions/site-start.md)
- [A backup is made and restored by a client](decisions/backups.md)
- [A log's frames are written over filler](decisions/filler-ahead-of-a-log.md)
- [What a rolled-back folder may vouch for](decisions/snapshots.md)
- [Small collections are packed](decisions/packed-collections.md)
- [A keeper's bytes to disk](decisions/disk-bytes.md)

### Ports and clients

- [One path for every import](decisions/imports.md)
- [The app port: one goroutine a connection, and writes that pass reads](decisions/app-port.md)
- [HTTP through the app port, and TLS inside the socket](decisions/http-port.md)
- [The Go client](decisions/go-client.md)
- [The command line pins its own node's certificate](decisions/cli-trust.md)
- [One poller for the app port](decisions/one-poller.md)
- [Users live on every node, outside the store](decisions/users.md)
- [Many users travel behind the view, and those users wait](decisions/users-behind-the-view.md)
- [Both trees carry messages while one gives way to the other](decisions/messages-while-the-tree-changes.md)

### Scale and speed

- [What the first fixes of 0.7.0 cost the main job](decisions/what-the-first-fixes-of-0.7.0-cost.md)
- [A large site holds on to a late feed, but not for ever](decisions/holding-on-to-the-feed.md)
- [How workers wait](decisions/workers-wait-in-lines.md)
- [Three keepers a site, and caches that do not cache](decisions/keepers-and-caches.md)
- [Leaves: a cache that misses its turn is its keepers' business](decisions/leaves.md)
- [400 processes on one machine: why the mesh collapsed](decisions/scale.md)
- [A node that is short of processor time must slow down, not fall off](decisions/starved-nodes.md)
- [A node loses its duties only if its neighbours do better](decisions/one-measure-of-health.md)
- [A full link must cost time, not the island](decisions/overload.md)
- [Admission at the app's node: shares, shifts, and bulk work that yields](decisions/admission.md)
- [The node's loop: timers and wake-ups](decisions/node-loop.md)
- [Why overload, bad links and health wait on the branch `next`](decisions/branch-next.md)
- [The baseline](decisions/baseline.md)
- [Speed beside Valkey](decisions/peers.md)
- [Figures of 0.2.0, 0.1.0 and earlier builds](decisions/figures-of-older-releases.md)
- [The main job after cheaper leaves, keepers and merges](decisions/main-job-at-full-size.md)
- [Real machines, after the redesign](decisions/real-machines.md)
- [Leaves stay in the view, and leave its graph](decisions/leaves-outside-the-graph.md)
- [Lean leaves: what a cache and its keeper do for a read](decisions/lean-leaves.md)
- [Cheaper checkpoints, applying and logs](decisions/cheap-keepers.md)
- [What ordering costs the host](decisions/cheap-host.md)
- [One beat, sized by its events](decisions/beats.md)
- [Cold passes: huge pages for a crowded cache, and what else is left](decisions/cold-passes.md)
- [Huge pages only at the start](decisions/huge-pages-at-the-start.md)
- [The last cuts in processor time, and where the peaks of memory come from](decisions/last-cuts.md)
- [A split that apps hardly notice](decisions/a-split-that-apps-hardly-notice.md)
- [A first read wishes for its proof](decisions/proofs-on-demand.md)
- [The host's ceiling](decisions/the-hosts-ceiling.md)
- [Trains, and spare keepers](decisions/trains.md)
- [Where a cache's time goes, and why there is no thin leaf](decisions/where-a-cache-spends.md)
- [Where the main job's time goes](decisions/where-the-time-goes.md)
- [A faster drain](decisions/a-faster-drain.md)
- [A shortage is borne evenly, and oldest first](decisions/a-shortage-in-order.md)
- [A busy counter's claims filled the feed in a merge](decisions/busy-counters.md)
- [Cliffs of speed](decisions/cliffs-of-speed.md)
- [A large site's caches share its keepers](decisions/large-sites.md)
- [Taking processors back](decisions/processors-back.md)

### The test bench

- [The emulator: real packets, on time, without root](decisions/emulator.md)
- [The load generator](decisions/load-generator.md)
- [How the checker judges 70 million answers](decisions/checker.md)
- [The checker excuses an old answer only by a real split](decisions/checker-real-splits.md)
- [What the simulator excuses](decisions/simulator-excuses.md)
- [Every excuse in a test is checked by planting a bug behind it](decisions/test-excuses.md)
- [The simulator replays disks, and counts crossed links](decisions/disk-check.md)
- [What the outside audit lets a read miss](decisions/audit-owed-reads.md)
- [Checking caches, and drills on real machines](decisions/drilling-caches.md)
- [A second reading of the loosened tests](decisions/second-reading.md)
- [A reading of five loosenings that had had none](decisions/unread-loosenings.md)
- [A review by a model that did not write the code](decisions/design-review.md)
- [The simulator charges for processor time](decisions/simulated-processors.md)
- [A second reading of the judges, and an outside check, for 0.4](decisions/second-reading-of-0.4.md)
- [A second reading of the tests that transactions changed](decisions/second-reading-of-data.md)
- [A second reading of leaves and keepers, and an outside check](decisions/second-reading-of-leaves-and-keepers.md)
- [A second reading of the tests that credit, health and thin links changed](decisions/second-reading-of-credit-and-health.md)
- [A second reading before the release](decisions/second-reading-before-the-release.md)
- [One library for the cases](decisions/one-library-for-cases.md)
- [An outside check of thin links, overload and the new types](decisions/audit-of-jams.md)
- [An outside check of users, messages, streams and carrying](decisions/audit-of-users-streams-and-carrying.md)
- [The last outside check, and second reading, of 0.4.0](decisions/last-outside-check.md)
- [Checks that could hide a bug](decisions/checks-that-can-fail.md)
- [A second reading of the judges and the manual, for 0.5.0](decisions/second-reading-of-0.5.md)
- [A chore leaves a key's siblings as they are](decisions/chores-leave-siblings.md)
- [A publisher asks the host who listens](decisions/published-messages.md)
- [CI fails on a fixed bug](decisions/ci-fails-on-a-fixed-bug.md)
- [A third audit](decisions/third-audit-of-the-round.md)
- [The field jobs, done from the manual](decisions/field-jobs-from-the-manual.md)
- [A second reading of the speed work](decisions/second-reading-of-the-speed-work.md)
- [A shorter manual](decisions/a-shorter-manual.md)
- [Breaking the last changes](decisions/breaking-the-last-changes.md)
- [CI must pass on its one run](decisions/ci-that-passes-once.md)
- [The proof of 0.6.0](decisions/the-last-proof.md)
- [The last storms](decisions/the-last-storms.md)
- [The last audit](decisions/last-audit-of-the-round.md)

## Bugs

By the name of the file.

- [A capped stream grew past a full store's limit](bugs/a-capped-stream-passed-the-limit.md)
- [A detour repeats and skips the entries of a reader that has crossed a split](bugs/a-detour-repeats-a-crossing-readers-entries.md)
- [One dip of a link took large sites off the feed, and they could not come back (5.1)](bugs/a-dip-took-large-sites-off-the-feed.md)
- [After a thin link fails, a gateway shows writes that its site gets up to 2 s later](bugs/a-gateway-shows-what-it-only-relayed.md)
- [Each return of the host's site made one more origin](bugs/a-handover-lost-a-log.md)
- [A job's ID and its taking disagreed (2.2, the host's side)](bugs/a-jobs-id-and-its-taking-disagreed.md)
- [An epoch that opened long after a meeting passed for part of the split](bugs/a-late-epoch-passed-for-the-splits.md)
- [A link took a full queue for part of its path, and then lost half its packets](bugs/a-link-hid-a-full-queue.md)
- [A parting held a working link to another site shut](bugs/a-parting-held-a-working-link-shut.md)
- [A saved write was discarded under the number of a dropped one](bugs/a-saved-write-was-discarded-under-a-dropped-number.md)
- [A set's beaten add dropped out of the conflicts](bugs/a-sets-beaten-add-was-dropped.md)
- [A shown member aged as if it had lost](bugs/a-shown-member-aged-as-a-loser.md)
- [A slow drain was taken for an overload](bugs/a-slow-drain-was-taken-for-an-overload.md)
- [A meeting over a thin link sent the same bytes by several links](bugs/a-thin-meeting-sent-everything-again.md)
- [The verdict of a blocked pop's try was missed](bugs/a-tries-verdict-was-missed.md)
- [The verdict on a dead host waited for a slow node's stall](bugs/a-verdict-waited-for-a-stall.md)
- [A visitor's disk kept its word that it had not met a site](bugs/a-visitors-lost-word.md)
- [A write that its own node had refused lost its age](bugs/a-write-that-its-node-refused-lost-its-age.md)
- [An abandoned `ZADD` undid its session's later pop](bugs/abandoned-add-undid-later-pop.md)
- [The Go client's abandoned script replaced its later `SET`](bugs/abandoned-script-replaced-later-set.md)
- [An abandoned write came last, once closed connections' writes ran](bugs/abandoned-write-came-last.md)
- [An aborted script replaced its app's next `SET`](bugs/aborted-script-replaced-later-set.md)
- [One absent cache locked a restarted keeper's shares](bugs/absent-cache-locked-shares.md)
- [An add past a deadline was lost beside a delete](bugs/add-past-a-deadline-was-lost-beside-a-delete.md)
- [A restore that wrote no key deleted another island's value](bugs/adopted-conflict-deleted-a-live-key.md)
- [An aged conflict returned when its hash expired](bugs/aged-conflict-returned-at-an-expiry.md)
- [A loser that age had removed came back at the next write](bugs/aged-loser-returned-at-next-write.md)
- [A loser that age had removed came back](bugs/aged-loser-returned.md)
- [One bad sector in each keeper's checkpoint lost the store](bugs/all-checkpoints-damaged.md)
- [With every disk full, reads and deletes were refused](bugs/all-disks-full.md)
- [One bad byte on each keeper made the store unreadable for good](bugs/all-keepers-damaged.md)
- [An invitation waited for its own island](bugs/an-invitation-waited-for-its-own-island.md)
- [A lone node served reads for over 2 s, on answers that had waited out its freeze](bugs/answers-that-waited-out-a-freeze.md)
- [Archiving a loser put both sides' members under one deadline](bugs/archiving-a-loser-joined-two-heads.md)
- [Nodes on arm64 and amd64 gave different answers](bugs/arm-and-x86-gave-different-answers.md)
- [A backup just after a heal lacked the other island's writes](bugs/backup-after-a-heal.md)
- [A backup held half an MSET](bugs/backup-half-mset.md)
- [A backup, or an `MGET`, had half an `MSET` after a split cut a merge](bugs/backup-in-a-cut-merge.md)
- [A backup failed in a merge of over 70 s](bugs/backup-in-a-long-merge.md)
- [A backup gave up on a merge that moved, and waited for one that had ended](bugs/backup-misjudged-a-merge.md)
- [A backup mixed two moments of one key](bugs/backup-mixed-moments.md)
- [A backup by a user who may read nearly all keys did not say what it lacked](bugs/backup-of-most-keys-said-nothing.md)
- [A backup under a slow mesh clock lost its timed keys](bugs/backup-under-a-slow-clock-lost-keys.md)
- [One bad byte in a log cost a keeper its sound parcels](bugs/bad-log-cost-sound-parcels.md)
- [A pop with a count was refused for as long as its backlog lasted (2.8)](bugs/batch-pop-was-refused-for-good.md)
- [The bed board took two beds for one click, and called an old count live](bugs/bed-board-lost-link.md)
- [A restarted keeper waited for writes that were never saved](bugs/bequest-of-a-dropped-tail.md)
- [A short break in a merge granted locks that the other side held](bugs/blip-in-a-merge-granted-locks.md)
- [A log that nobody read took its node out of the mesh](bugs/blocked-log.md)
- [A blocked pop froze its node](bugs/blocked-pop-froze-its-node.md)
- [A blocked pop lost its job in silence](bugs/blocked-pop-lost-a-job-in-silence.md)
- [A blocked `XREAD` ended if its key had another type for a moment](bugs/blocked-reader-ended-by-another-type.md)
- [A blocked reader outlasted its user](bugs/blocked-reader-outlasted-its-user.md)
- [A blocked reader with no keeper got no error, and skipped entries](bugs/blocked-reader-skipped-entries.md)
- [A blocking read behind a large reply crashed its node](bugs/blocking-read-behind-a-large-reply-crashed-its-node.md)
- [Bulk writes at the host's site sent the host to and fro](bugs/bulk-writes-unseated-the-host.md)
- [A burst grew old in a slow app's socket, and the watch never said so](bugs/burst-aged-in-a-slow-readers-socket.md)
- [A busy connection's slow pipeline counted twice after a kill](bugs/busy-connections-pipeline-counted-twice.md)
- [A busy key's head grew until no node could read it (1.2, 1.3)](bugs/busy-head-grew-until-no-node-could-read-it.md)
- [A busy node's subscribers lost confirmed messages](bugs/busy-node-lost-other-channels-messages.md)
- [A subscriber with many patterns got no replies, and its node never stopped](bugs/busy-subscriber.md)
- [A busy subscriber's commands went unanswered over TLS](bugs/busy-tls-subscriber.md)
- [A cache that joined an island with no keeper served a value that it knew was old](bugs/cache-among-strays-served-old.md)
- [A cache gave other values than its island until the heal](bugs/cache-differed-from-its-island.md)
- [After a brief merge, a cache served values that its own island had replaced (4.4)](bugs/cache-forgot-its-side-after-a-brief-merge.md)
- [A cache's MGET showed half of an MSET](bugs/cache-mixed-two-states.md)
- [No cache took over from keepers whose disks were full](bugs/cache-never-took-over.md)
- [On a cache, a pipeline that reads its own hash runs out of time](bugs/cache-refuses-a-pipeline-that-reads-its-hash.md)
- [A cache served a remembered value past its deadline](bugs/cache-served-past-a-deadline.md)
- [A cache of the host's site went back on a write that had not left it](bugs/cache-showed-an-unsent-write.md)
- [A restarted cache refused while its last keeper stayed off](bugs/cache-waited-for-its-last-keeper.md)
- [In a merge, caches turned to the other side's keeper, and then refused every read](bugs/caches-crossed-a-merge.md)
- [A cancelled or held-up write replaced its app's next](bugs/cancelled-write-ran-late.md)
- [A carried file made conflicts of expired fields, and their keys were not listed](bugs/carried-conflicts-were-not-listed.md)
- [A carried file split a mesh in the middle of its upgrade](bugs/carried-file-split-an-upgrade.md)
- [A written-off site's losers were on one disk only](bugs/carried-losers-died-with-one-node.md)
- [A carried member was lost at its second expiry](bugs/carried-member-was-lost-at-its-second-expiry.md)
- [A carried member was lost if it expired at home while its file was packed](bugs/carried-member-was-lost-while-its-file-was-packed.md)
- [Carried values vanished behind a slow clock](bugs/carried-values-vanished-behind-a-slow-clock.md)
- [A category brought back a revoked `FLUSHDB`](bugs/category-brought-back-flush.md)
- [After a gap, a changed stream gave no event](bugs/changed-stream-gave-no-event.md)
- [Chaos seeds that failed only the checker](bugs/checker-triage.md)
- [One bad sector stopped the sound nodes of an island](bugs/checkpoint-shows-lost-log.md)
- [A chore put one side's members under the other's deadline](bugs/chore-expired-the-other-sides-members.md)
- [A chore renewed an expired stream](bugs/chore-renewed-an-expired-stream.md)
- [Tokens and packets let a chosen secret be guessed offline](bugs/chosen-secret-could-be-guessed.md)
- [A write failed in a rolling upgrade, or at a heal](bugs/circled-write-was-refused.md)
- [An app's own `SET` beat its later increment, once 64 others had moved](bugs/claim-was-left-out-after-64-moves.md)
- [A restart with wrong wall clocks let an earlier write win](bugs/clock-across-restarts.md)
- [Nodes that had been off set the clock of a running mesh](bugs/clock-lineage.md)
- [A closed connection's delayed command erased its app's next write](bugs/closed-command-erased-the-next-write.md)
- [A closed connection's command was half applied](bugs/closed-command-was-cut-in-half.md)
- [A closed connection's `XREADGROUP` ended its node](bugs/closed-group-read-ended-the-node.md)
- [A closed client's script is dropped for a key that it only reads](bugs/closed-script-is-dropped-for-a-key-it-reads.md)
- [A closed client's STORE gave way to its own delete](bugs/closed-store-gave-way-to-its-own-delete.md)
- [Three kinds of a closed client's values were in no history](bugs/closed-values-were-in-no-history.md)
- [A closed client's write was left out, and nothing said so](bugs/closed-write-left-no-trace.md)
- [A closed connection's write ran after a stall, and replaced the app's next](bugs/closed-write-runs-late.md)
- [A closed connection's write undid its app's later script, move or removal](bugs/closed-write-undid-a-later-script.md)
- [A test of closed clients failed now and then, for three reasons](bugs/closing-test-flaked-three-ways.md)
- [After a cut merge, a collection existed and was empty (4.7)](bugs/collection-existed-with-no-member.md)
- [Commands ran behind a closed client's blocked pop (2.10)](bugs/commands-ran-behind-a-closed-pop.md)
- [A conflict kept both runs of an ID](bugs/conflict-kept-a-doubled-increment.md)
- [Consumer groups outgrew a full store](bugs/consumer-groups-outgrew-a-full-store.md)
- [An old copy of a folder answered for its original](bugs/copied-folder-answered-for-its-original.md)
- [Copies of finished jobs filled disks, memory and the IDs (2.4)](bugs/copies-of-done-jobs-filled-the-mesh.md)
- [A key that was copied in a merge showed half of a transfer](bugs/copy-in-a-merge-showed-half-a-transfer.md)
- [A reader missed what was added to a copy that was put back](bugs/copy-reused-a-runs-numbers.md)
- [A corrected clock dated new entries in the past](bugs/corrected-clock-dated-entries-in-the-past.md)
- [A stock with many corrections hung every host](bugs/corrected-stock-hung-every-host.md)
- [A correction went to the wrong value, or to none](bugs/correction-missed-its-value.md)
- [A correction, or an expiry, rested on a state that a merge only passes through](bugs/correction-rested-on-a-passing-state.md)
- [A count that lost was added to the value that had lapsed before it](bugs/count-added-to-a-lapsed-value.md)
- [A cache ran out of time on a pipeline of counts and lists](bugs/count-and-list-took-turns.md)
- [Counts after two expiries did not add up](bugs/counts-after-two-expiries-did-not-add-up.md)
- [A crash forgot a debt that had yet to be saved](bugs/crash-forgot-a-debt.md)
- [A node that crashed went back on its last 2 s](bugs/crash-forgot-what-was-shown.md)
- [A cache that had crashed went back during a merge](bugs/crashed-cache-went-back-in-a-merge.md)
- [9,500 connections of one machine stalled their node](bugs/crowd-of-connections-stalled-a-node.md)
- [A cut merge begins again if the next link ends at another keeper (open)](bugs/cut-merge-began-again-from-another-node.md)
- [One pop in a merge that was then cut stopped its queue](bugs/cut-merge-stopped-a-queue.md)
- [A split that cuts a merge short can swap one writer's entries](bugs/cut-merge-swaps-a-writers-entries.md)
- [A site that was cut off while its keepers caught up served only plain `SET`s](bugs/cut-off-while-catching-up.md)
- [A site that lost a thin link could not read its own collections](bugs/cut-site-refused-its-collections.md)
- [Damage stopped a running node, or passed for a tear](bugs/damage-stopped-a-node-or-passed-for-a-tear.md)
- [A damaged keeper went back beside a stale one](bugs/damaged-keeper-went-back.md)
- [The dashboard's lists misled](bugs/dashboard-lists.md)
- [A handshake that was long over held up an election](bugs/dead-handshake-held-up-an-election.md)
- [The status said that all was well while a spare path was dead](bugs/dead-spare-path.md)
- [A copy that had just exited unseated the host](bugs/dead-twin-unseated-the-host.md)
- [One dead worker stopped all others on two queues (2.5)](bugs/dead-worker-stopped-two-queues.md)
- [A deadline from a wrong guess outlived its clock](bugs/deadline-outlived-its-clock.md)
- [After a cut merge, a `DEL` erased members that its island had never had](bugs/del-after-a-cut-merge-erased-unseen-members.md)
- [After a cut merge, a `DEL` erased a stream's entries from the other side](bugs/del-after-a-cut-merge-erases-unseen-entries.md)
- [After a cut merge, a `DEL` made conflicts of members that it had not seen](bugs/del-in-a-cut-made-conflicts-of-unseen-members.md)
- [A delayed write outlasted its host, and replaced its session's next](bugs/delayed-write-outlasted-its-host.md)
- [A lock that its app had freed came back at the merge](bugs/delete-after-doubt.md)
- [Deleted streams came back, empty](bugs/deleted-streams-returned-by-a-chore.md)
- [Deleted users filled the table for good](bugs/deleted-users-filled-the-table.md)
- [A keeper that had served through another could not go back to its copy](bugs/detour-shut-out-own-copy.md)
- [A dismissal hid increments that it had never seen](bugs/dismissal-hid-new-increments.md)
- [A dismissed score became the value](bugs/dismissed-score-became-the-value.md)
- [A put that two islands ran was spent twice, and nothing showed it](bugs/doubled-put-overspent-unseen.md)
- [A parcel that did not fit was dropped](bugs/dropped-parcel.md)
- [A standby dropped a proposal, and writes stopped for good](bugs/dropped-proposal.md)
- [A dropped tail came back in three more ways](bugs/dropped-tail-came-back.md)
- [The simulator's last dumps straddled a rise of the floor](bugs/dumps-straddled-a-rise-of-the-floor.md)
- [Each keeper that restarted began the wait for a split anew](bugs/each-restart-renewed-the-wait.md)
- [An earlier DESTROY or DELCONSUMER silently beat later writes](bugs/earlier-delete-beat-later-group-writes.md)
- [An earlier SETID beat a later one](bugs/earlier-setid-beat-a-later-one.md)
- [A first read that ran early did not catch up](bugs/early-read-skipped-catching-up.md)
- [An edit of a fused hash outlasted its DEL, as half of a record](bugs/edit-of-a-fused-hash-left-half-a-record.md)
- [An edited token stamped a key a year ahead](bugs/edited-token-stamped-a-key-years-ahead.md)
- [A keeper that had just left the feed became the host](bugs/elected-behind-a-thin-link.md)
- [An emptied collection existed until the heal](bugs/emptied-collection-existed-in-a-split.md)
- [A hash that was emptied in a merge kept its deadline](bugs/emptied-hash-kept-its-deadline.md)
- [A mesh of emptied nodes did not say why it refused reads](bugs/emptied-mesh-named-no-cause.md)
- [An emptied set revived expired members](bugs/emptied-set-revived-expired-members.md)
- [A promoted cache called its empty store whole](bugs/empty-copy-became-whole.md)
- [An empty node called a good password wrong](bugs/empty-node-called-a-password-wrong.md)
- [An empty node published for `default` after it was turned off](bugs/empty-node-served-default.md)
- [A renewal that had run out ended a third site's new count](bugs/ended-renewal-ended-a-new-count.md)
- [An error showed a password](bugs/error-showed-a-password.md)
- [Nodes that exchanged addresses never met again](bugs/exchanged-addresses.md)
- [A field's expired counts were added to its new one](bugs/expired-field-joined-a-new-count.md)
- [An expired hash refused a write](bugs/expired-hash-refused-a-write.md)
- [Expired hashes kept an empty store full](bugs/expired-hashes-kept-an-empty-store-full.md)
- [An expired member became a conflict at its key's next `DEL` (partly open)](bugs/expired-member-became-a-rival.md)
- [Expired members became conflicts with no split](bugs/expired-members-became-conflicts.md)
- [A limiter's expired window is added to one that the other side began later](bugs/expired-window-joins-a-later-one.md)
- [An export held half an MSET](bugs/export-half-mset.md)
- [A cache with a failed disk went back after a crash](bugs/failed-disk-forgot-what-was-shown.md)
- [A cache with a failed disk refused its apps while any node was away](bugs/failed-disk-refused-its-apps.md)
- [A failed trim of the history kept the disks full](bugs/failed-history-trim-filled-the-disks.md)
- [A job of over 4 KiB was lost once it failed (2.8)](bugs/failed-job-did-not-fit-its-retry-set.md)
- [A start that failed changed the password](bugs/failed-start-changed-the-password.md)
- [An op that wrote nothing ended an expired row](bugs/failed-write-ended-an-expired-row.md)
- [A new subscriber was told `stale` on a healthy node](bugs/false-stale-after-idle.md)
- [A cache over eight hops from a keeper refused everything](bugs/far-cache.md)
- [A far site's clock trailed by half its round trip](bugs/far-clock-trailed.md)
- [Flapping on a long path stopped a side for over 5 s](bugs/far-flapping.md)
- [A floor over a minute ahead was ignored, and a guessed clock made floors](bugs/far-floors.md)
- [A fast clock decided later splits](bugs/fast-clock-decided-later-splits.md)
- [Two early records of a returning site paused another site's reads](bugs/fetched-records-paused-reads.md)
- [Fetched rows filled the feed's way back](bugs/fetched-rows-filled-the-feed.md)
- [Rows that a host fetched in a merge stopped other writes](bugs/fetches-filled-a-link-in-a-merge.md)
- [A host gave way while it waited to ask for six records](bugs/few-due-records.md)
- [A cache's retries waited behind a replay of almost nothing](bugs/few-held-writes.md)
- [The file of a written-off site lost its collections](bugs/file-of-a-lost-site-lost-members.md)
- [Finished exports refused the next](bugs/finished-exports-refused-the-next.md)
- [A hash's first field stayed at a copy that had missed its freeing](bugs/first-field-outlived-its-freeing.md)
- [Two kinds of first read missed the client's own write](bugs/first-watch-and-empty-token.md)
- [The fixes cost the full-size drill its last spare processors](bugs/fixes-starved-the-full-size-drill.md)
- [Flags given on a full disk were never remembered](bugs/flags-lost-on-a-full-disk.md)
- [The test of an abandoned HTTP write failed on a busy machine](bugs/flaky-abandoned-http-write.md)
- [A flapping or faded radio was never left for a sound path](bugs/flapping-beside-a-sound-path.md)
- [The judges' excuses for flapping paths are too wide](bugs/flapping-excuses.md)
- [A flapping radio stopped the healthy side](bugs/flapping-path.md)
- [A node below its floor could not read what it had just set](bugs/floor-refused-keys-set-since.md)
- [A deleted user could flush the mesh](bugs/flush-after-a-revocation.md)
- [A flush in a merge left the other side's keys](bugs/flush-in-a-merge-left-the-other-sides-keys.md)
- [A flush never answered OK while a node was away](bugs/flush-never-answered-ok.md)
- [A keeper with less memory than its folder needed crashed at each start](bugs/folder-larger-than-memory.md)
- [After `atoll forget`, `MGET` showed half an `MSET`](bugs/forget-showed-half-an-mset.md)
- [A forgotten site's earlier write undid a freed delete](bugs/forgotten-site-undid-a-delete.md)
- [An export left formulas live after a line break](bugs/formula-after-line-break.md)
- [The string of a site that was founded apart lost to an earlier set](bugs/founded-apart-string-lost-to-a-set.md)
- [A new mesh takes the slower of its first two clocks](bugs/founding-takes-the-slower-clock.md)
- [A freed delete beat a late site's adds](bugs/freed-delete-beat-a-late-sites-adds.md)
- [Reads miss a write whose holders are frozen (open)](bugs/frozen-holders.md)
- [A full disk forgot a new password](bugs/full-disk-forgot-the-password.md)
- [Full disks left sound nodes with no host](bugs/full-disk-no-host.md)
- [A full disk undid a revocation (4.2)](bugs/full-disk-undid-a-revocation.md)
- [With its disks full and a node away, an island refused every read](bugs/full-disks-and-an-absent-node-refused-reads.md)
- [A gateway with a full disk stopped a merge](bugs/full-gateway-stopped-a-merge.md)
- [Full islands ran a keeper out of memory](bugs/full-islands-ran-out-of-memory.md)
- [The status called a full link lossy](bugs/full-link-was-called-lossy.md)
- [A full radio was left for a far thinner backup](bugs/full-radio-left-for-thinner-backup.md)
- [A full store refused a write of nothing](bugs/full-store-refused-a-write-of-nothing.md)
- [A full store refused float increments](bugs/full-store-refused-float-increments.md)
- [A full token forgot its doubts](bugs/full-token-forgot-its-doubts.md)
- [The store stayed full for want of a checkpoint](bugs/full-until-a-checkpoint.md)
- [A gap before a satellite stopped a site's writes for 9 s](bugs/gap-before-a-satellite.md)
- [The checker took a keeper that refused one key for a holder of its write](bugs/gated-read-proved-nothing.md)
- [A small gateway ran out of memory on a parcel that it only passed on](bugs/gateway-held-a-whole-parcel.md)
- [Go calls that waited for a connection ran past `RetryFor`](bugs/go-calls-outran-retryfor.md)
- [The Go client dropped jobs (2.1, 2.11)](bugs/go-client-dropped-jobs.md)
- [The Go client left a healthy node, and stayed on one that could not serve it](bugs/go-client-left-or-kept-the-wrong-node.md)
- [A Go client with short deadlines never wrote again](bugs/go-deadline-renewed-its-floor.md)
- [One write in doubt kept taking a Go client to a dead address](bugs/go-doubt-starved-calls.md)
- [The Go client's Follow from "$" skipped entries](bugs/go-follow-from-now-skipped-entries.md)
- [The Go client reported a saved write as refused](bugs/go-refused-repeat-passed-for-the-answer.md)
- [The Go client ran a script again for the words of its error](bugs/go-reran-a-script-for-its-error.md)
- [A Go client's session came to need both sides of a split](bugs/go-session-on-two-sides.md)
- [The Go client confirmed a `SET` of a stock](bugs/go-set-confirmed-a-rejected-write.md)
- [The Go client could never read a slow reply](bugs/go-slow-reply-counted-as-silence.md)
- [A slow Go watch fell behind with no warning](bugs/go-slow-watch.md)
- [The Go client's watch missed merged members](bugs/go-watch-missed-merged-members.md)
- [A group was given a deleted entry in a merge](bugs/group-got-a-deleted-entry-in-a-merge.md)
- [A group missed a restored entry that it had never had](bugs/group-missed-a-restored-entry.md)
- [In a merge, a group missed the entries that its own app had added](bugs/group-missed-its-apps-entries-in-a-merge.md)
- [A group that read many streams never got an entry](bugs/group-of-many-streams-never-delivered.md)
- [A test of half-closing HTTPS clients failed now and then](bugs/half-close-test-flaked.md)
- [A half-closed client was refused for being asked whether it still reads](bugs/half-closed-client-was-refused-for-being-asked.md)
- [A split while keys were freed lost a count](bugs/half-freed-counter-lost-a-count.md)
- [Half-full packets waste a full link (open)](bugs/half-full-packets-waste-a-full-link.md)
- [A site that was linked but never joined held up expiry and corrections](bugs/half-met-site-held-up-expiry.md)
- [After a doubt, half a hash outlived the other side's later `DEL`](bugs/hash-outlived-del-after-a-doubt.md)
- [A hash that was renewed in two splits lost its fields](bugs/hash-renewed-in-two-splits-lost-its-fields.md)
- [A write erased a member whose head had come ahead of its history](bugs/head-ahead-of-its-history-lost-a-member.md)
- [A connection's first request was held up, and replaced its app's next write](bugs/held-first-request.md)
- [Watches and subscribers went stale in silence while their node doubted its users](bugs/held-listeners-were-not-told.md)
- [A held scan listed hidden keys](bugs/held-scan-listed-hidden-keys.md)
- [A write that the network held up replaced its session's later one](bugs/held-up-before-the-node.md)
- [On a busy node, a held-up write replaced its app's next](bugs/held-write-on-busy-node.md)
- [Held writes ran out of time after a heal (partly open)](bugs/held-writes-after-a-heal.md)
- [A hidden member's conflict vanished with its winner](bugs/hidden-conflict-vanished-with-its-winner.md)
- [History aged while a node was away](bugs/history-aged-while-a-node-was-away.md)
- [One failed read of the history ended the process](bugs/history-read-error.md)
- [What a tester found in holds](bugs/holds-changed-other-merges.md)
- [A hole in an old log passed for a lost end, and a lost parcel for nothing](bugs/hole-passed-for-a-lost-end.md)
- [A request that came before the app port was served could crash the node](bugs/http-before-the-app-port.md)
- [An HTTP reader that started from `$` never got an entry](bugs/http-cursor-from-now-never-moved.md)
- [Profiles skipped the password, and a refused watch never came back](bugs/http-guards.md)
- [An HTTP client that closed its sending side got 503](bugs/http-half-close.md)
- [`PATCH` could not change a collection's deadline](bugs/http-patch-refused-collections.md)
- [HTTP gave an unknown user `default`'s rights](bugs/http-unknown-user.md)
- [A node on a busy machine froze itself for up to 14 s](bugs/huge-pages-froze-a-node.md)
- [An ID that ran after an expired count stays doubled](bugs/id-after-an-expired-count-stays-doubled.md)
- [After a thin link failed, an ID ran twice on one connection](bugs/id-ran-twice-after-a-thin-link-failed.md)
- [An ID with an expired run counted zero](bugs/id-with-an-expired-run-counted-zero.md)
- [IDs alone made a store of one key full](bugs/ids-filled-the-store.md)
- [An import blended two lists](bugs/import-blended-two-lists.md)
- [An import deleted first, and then wrote nothing](bugs/import-deleted-before-it-wrote.md)
- [An import made its server evict keys](bugs/import-made-its-server-evict.md)
- [An import saved wrong keys and values from ordinary files](bugs/import-misreads.md)
- [An import never ended, or ignored its rate](bugs/import-never-ended.md)
- [An import passed with keys missing](bugs/import-passed-with-keys-missing.md)
- [An import saved a cut last cell, and plain text added to UTF-16](bugs/import-saved-a-cut-cell.md)
- [Import saved a row of column tags as a key](bugs/import-saved-column-tags.md)
- [An import tore streams, moved groups on and prolonged deadlines](bugs/import-tore-streams-and-deadlines.md)
- [An import copied the wrong data, or hid what it left out](bugs/import-trusted-the-wrong-data.md)
- [An import of many hashes used up the island's IDs](bugs/import-used-up-the-ids.md)
- [Imported lists were blended](bugs/imported-lists-were-blended.md)
- [An uncertain SET beat its app's later increment](bugs/increment-after-doubt.md)
- [An increment early in a merge missed the other side's writes](bugs/increment-in-a-merge.md)
- [One app's increment was added to another's `SET`](bugs/increment-landed-on-another-apps-recount.md)
- [Increments answered after both leaders' disks hung](bugs/increments-answered-after-two-hung-disks.md)
- [Increments wait over 5 s in a merge over a lossy satellite (open)](bugs/increments-wait-in-a-satellite-merge.md)
- [An island came back into a view in pieces](bugs/island-returned-in-pieces.md)
- [A keeper that was 8 MB behind became host over a thin link](bugs/keeper-far-behind-took-the-island.md)
- [A keeper refused a `PEEK` of a key that it had](bugs/keeper-refused-a-peek.md)
- [An island with no keeper said that a key had no losers](bugs/keeperless-history-looked-empty.md)
- [After a restart, an island with no keeper refused the keys that it had written](bugs/keeperless-island-forgot-its-keys.md)
- [Keepers differed over a group from before the upgrade](bugs/keepers-differed-over-an-upgraded-group.md)
- [A list of changed keys left one out](bugs/key-list-left-out-a-key.md)
- [A key of many islands closed every link (1.7)](bugs/key-of-many-islands-closed-every-link.md)
- [A key that was a stream stopped every start (1.1)](bugs/key-that-was-a-stream-stopped-every-start.md)
- [Keys deleted in a backup stayed in memory](bugs/keys-deleted-in-a-backup-stayed-in-memory.md)
- [A deleted key that names written-off records is not freed (open)](bugs/keys-that-name-written-off-records-stay.md)
- [A keeper that came back behind stopped the reads of its site's caches](bugs/lagging-keeper.md)
- [Large expired values stopped the sweep](bugs/large-expired-values-stopped-the-sweep.md)
- [A large hash that had lost stopped every listing of conflicts](bugs/large-loser-stopped-every-listing.md)
- [Unread MGETs exhausted memory, and made other MGETs "too large"](bugs/large-replies.md)
- [A cache refused for good what a keeper answered](bugs/large-states-on-a-cache.md)
- [Large values kept a fast clock's deadline](bugs/large-values-kept-a-fast-clocks-deadline.md)
- [The removal of a last member gave only `del` (2.13)](bugs/last-pop-gave-no-event.md)
- [A torn or zeroed last sector cost a log its saved frames](bugs/last-sector-of-a-log.md)
- [Sweeps in the last round of fixes](bugs/last-sweeps.md)
- [Which late effects of an uncertain write are wrong](bugs/late-effects.md)
- [A late increment under an ID crashed the host](bugs/late-increment-under-an-id-crashed-the-host.md)
- [A late merge refused each key until all had come](bugs/late-merge-refused-the-keys-to-come.md)
- [A late path between two leaves gave a second host](bugs/late-path-between-leaves.md)
- [A write that both leaders crashed with beat later increments](bugs/late-tail-beat-later-counts.md)
- [A standby's late tail granted a lock twice and undid saved decrements](bugs/late-tail-undid-saved-writes.md)
- [Leaders that kept stalling stopped a far site's writes for as long as that lasted](bugs/leaders-that-keep-stalling.md)
- [Leaders that woke together saved beside the new host](bugs/leaders-that-wake-together.md)
- [Leads that are left after merging by lives (open)](bugs/leads-left-after-lives.md)
- [Three leads on conflicts and deleted members](bugs/leads-on-conflicts.md)
- [A limited user's backup did not say that it left keys out](bugs/limited-backup-said-nothing.md)
- [A link kept one root key for life, and a snapshot repeated its nonces](bugs/link-keys.md)
- [Keys that were stolen once opened a link for life, and a snapshot could repeat nonces](bugs/links-kept-their-first-keys.md)
- [A listed conflict vanished at a later merge (4.5)](bugs/listed-conflict-vanished-at-a-larger-merge.md)
- [A listed loser left the history at a later merge](bugs/listed-loser-left-the-history.md)
- [A member's conflict left the list](bugs/listed-member-left-the-list.md)
- [An import or a restore never ended behind a thin link](bugs/load-on-a-thin-link.md)
- [A node forgot loaded scripts, and a transaction could not load one](bugs/loaded-scripts-were-forgotten.md)
- [A log that was put back to an earlier state passed for whole](bugs/log-put-back-passed-for-whole.md)
- [An ID ran twice, since one absent node was taken to be harmless](bugs/lone-keeper-and-newcomer.md)
- [Long conflict histories stopped a keeper's loop](bugs/long-histories.md)
- [A subscriber behind a long link stalled other sites' messages](bugs/long-link-stalled-other-sites-messages.md)
- [A long path held back every pipeline](bugs/long-path-held-back-every-pipeline.md)
- [A long path made a due record count as the other side's](bugs/long-path-hid-a-due-record.md)
- [A long tail stopped the mesh for good](bugs/long-tail-deadlock.md)
- [A longer `--timeout` hid resends](bugs/long-timeout-hid-resends.md)
- [Losers aged from their write, not from when they lost](bugs/losers-aged-from-their-write.md)
- [Listed losers went with a temporary keeper's copy](bugs/losers-dropped-with-a-copy.md)
- [Displaced losers lived only in memory, and spread slowly](bugs/losers-only-in-memory.md)
- [A losing DESTROY erased deliveries, and a SETID revived removed ones](bugs/losing-destroy-erased-many-deliveries.md)
- [A DESTROY that lost still erased pending entries](bugs/losing-destroy-erased-pending-entries.md)
- [A lost counter's conflict changed its version](bugs/lost-counters-conflict-changed-its-version.md)
- [A copy with one bad byte called itself whole, and served the value from before](bugs/lost-frame-of-unknown-extent.md)
- [A member's lost removal left the history](bugs/lost-removal-left-the-history.md)
- [A lost write undid its session's next, despite IFLOST](bugs/lost-write-undid-the-next-despite-iflost.md)
- [A backup of 200 users did not restore](bugs/many-users-did-not-restore.md)
- [Many users kept two hosts after a heal](bugs/many-users-kept-two-hosts.md)
- [Keepers differed for good after a fast clock](bugs/member-ranked-below-its-birth.md)
- [A member's counts after an expiry did not add up](bugs/members-counts-after-an-expiry-did-not-add-up.md)
- [A member's listed conflict vanished](bugs/members-listed-conflict-vanished.md)
- [A mended radio was never used again beside a thin tunnel](bugs/mended-radio-never-used.md)
- [A merge's excuse for old answers had no end](bugs/merge-excuse-had-no-end.md)
- [One host granted a lock that the other side had granted](bugs/merge-granted-a-lock-twice.md)
- [A merge hid writes from a subscriber](bugs/merge-overtook-a-subscriber.md)
- [A merge's percentage was false](bugs/merge-percentage-was-false.md)
- [Rows that a merge brought in a gap of the events gave none](bugs/merged-entries-gave-no-event.md)
- [Members that a merge brought gave no event](bugs/merged-members-gave-no-event.md)
- [Merges took memory that no limit counted](bugs/merges-took-memory-that-no-limit-counted.md)
- [The mesh filled its own disks, and stopped for good](bugs/mesh-filled-its-own-disks.md)
- [A message was lost if its host had stamped it before the subscriber's node met that host](bugs/message-was-lost-before-its-host-was-met.md)
- [A keeper's MGET read across a gap](bugs/mget-read-across-a-gap.md)
- [MGET showed half an MSET in a merge, or for a whole split](bugs/mget-torn-in-a-merge-or-split.md)
- [A node with no `settings.json` had no password or TLS](bugs/missing-settings-dropped-the-password.md)
- [A pipeline that read and then set each key lost half its writes](bugs/mixed-pipeline-ran-out-of-time.md)
- [A cache that had changed sides called a history empty](bugs/moved-cache-called-a-history-empty.md)
- [A cache that changed sides served collections without its own side's writes](bugs/moved-cache-missed-members.md)
- [A cache that changed sides served a value that it knew was old](bugs/moved-cache-served-what-it-knew-was-old.md)
- [Folders that were stopped and moved locked a stock](bugs/moved-folders-locked-a-stock.md)
- [A site left the feed for a link that it did not use](bugs/narrow-word-outlived-its-link.md)
- [A break nearby, on a long path, excused a due write](bugs/near-break-on-a-long-path.md)
- [A cut merge listed members that had never lost](bugs/needless-conflicts-after-a-cut.md)
- [A gateway's new address warned of a dead path for good](bugs/new-address-warned-of-a-dead-path.md)
- [A grant from a new disk beat a revocation](bugs/new-disk-beat-a-revocation.md)
- [A group that was made anew or rewound skipped entries](bugs/new-group-skipped-entries-after-a-merge.md)
- [Just after a split, pops and scripts ran on older members than their app had saved](bugs/new-host-ran-scripts-on-old-members.md)
- [A new hub cut caches off from their keeper](bugs/new-hub-cut-off-a-keeper.md)
- [A new blocked pop was refused after a doubt of its list](bugs/new-pop-was-refused-after-a-doubt.md)
- [New addresses stopped a site's writes for 6 s](bugs/new-subnet-stopped-writes.md)
- [The nil of a blocked pop ignored its ID (2.2)](bugs/nil-of-a-pop-ignored-its-id.md)
- [With every node wiped, no tool pointed to `recover`](bugs/no-word-of-recover.md)
- [Nodes gave different versions of a pinned key](bugs/nodes-differed-on-a-pinned-version.md)
- [A host's crash cost a second more when the tree turned round](bugs/offer-lost-as-the-tree-turned.md)
- [Old and new nodes listed different conflicts (partly open)](bugs/old-and-new-nodes-listed-different-conflicts.md)
- [Small writes to keys with large values or losers were refused for ever](bugs/old-data-refused-writes.md)
- [A keeper with an old disk ignored its witness if it had started alone](bugs/old-disk-that-starts-alone.md)
- [A Go client of 0.4.0 was refused after a doubt by a fast clock](bugs/old-go-client-dropped-its-seal.md)
- [A horizon of an earlier release removed new losers](bugs/old-horizon-after-an-upgrade.md)
- [In a half-upgraded mesh, the Go client called a saved transaction rejected](bugs/old-node-rejected-a-saved-transaction.md)
- [In an upgrade, many users kept the old nodes from revoking a right](bugs/old-nodes-refused-revocations.md)
- [Old notes of IDs were misread after an upgrade (3.5)](bugs/old-notes-of-ids-were-misread.md)
- [Old reads after a brief or one-sided meeting](bugs/old-reads-after-a-brief-meeting.md)
- [The old secret went on working after a change](bugs/old-secret-remembered.md)
- [A merge took back half of a run, and a repeat answered for the wrong one](bugs/once-kept-half-a-run.md)
- [`ATOLL.ONCE` refused increments that were within the limits](bugs/once-refused-many-long-keys.md)
- [An ID counted twice after a long, busy split](bugs/once-twice-after-a-long-split.md)
- [`ATOLL.ONCE` ran twice on one side of a merge](bugs/once-twice-at-a-lagging-keeper.md)
- [`ATOLL.ONCE` counted twice on the cache that had answered `UNCERTAIN`](bugs/once-twice-in-a-later-epoch.md)
- [An ID that was repeated just after a heal ran again](bugs/once-twice-just-after-a-heal.md)
- [ATOLL.ONCE counted twice on a node that had answered UNCERTAIN](bugs/once-twice.md)
- [One write that could never run got its pipeline refused](bugs/one-bad-write-refused-its-pipeline.md)
- [One cache refused reads through a merge](bugs/one-cache-refuses-through-a-merge.md)
- [A new node never heard of absent ones](bugs/one-directory.md)
- [One job woke every worker, and a burst passed the early ones (2.11)](bugs/one-job-woke-every-worker.md)
- [One pause of the leaders stopped writes for over 5 s](bugs/one-pause-two-waits.md)
- [One node with a short age removed history for all](bugs/one-short-age-removed-history.md)
- [One node sent all the beacons, and hid its island from those out of its range](bugs/one-speaker-hid-its-island.md)
- [Idle connections took the files that the disk needed](bugs/open-files.md)
- [The last open seeds](bugs/open-seeds.md)
- [The order of three islands' meetings decided which members lost (partly open)](bugs/order-of-meetings-decided-the-members.md)
- [The order of merging decided an expiry](bugs/order-of-merging-decided-an-expiry.md)
- [A transaction with other messages passed for a repeat](bugs/other-messages-passed-for-a-repeat.md)
- [Other traffic's queue moved the host, and stopped every site](bugs/others-queue-moved-the-host.md)
- [Outgrown hubs took the standby, and stopped new keys](bugs/outgrown-hubs.md)
- [An outgrown keeper with only caches for neighbours served nothing](bugs/outgrown-keeper-among-caches.md)
- [Keepers that the store had outgrown dropped a loser with their copies](bugs/outgrown-keepers-dropped-a-loser.md)
- [`status --wait` never ended on a standby that was too small](bugs/outgrown-standby-never-settled.md)
- [A tail that both leaders had slept on undid a saved increment](bugs/overslept-tail-undid-a-write.md)
- [`restore --overwrite` ended members that apps saved while it ran](bugs/overwrite-ended-members-saved-meanwhile.md)
- [An overwrite let newer members expire with no trace](bugs/overwrite-expired-newer-members.md)
- [An overwrite of large fields never ended](bugs/overwrite-of-large-fields-never-ended.md)
- [An overwrite of another type showed a placeholder, and dropped a write](bugs/overwrite-showed-a-placeholder.md)
- [Overwrites filled the disks for good](bugs/overwrites-filled-the-disks.md)
- [Overwriting many expired members listed their old values](bugs/overwriting-expired-members-listed-them.md)
- [A host that owed a backlog changed its view in every pass](bugs/owing-host-flooded-adverts.md)
- [Atoll's own commands ignored the categories of types](bugs/own-commands-escaped-categories.md)
- [A script or transaction kept its pop at one of Atoll's own errors (2.6)](bugs/own-refusal-kept-a-scripts-pop.md)
- [A parcel was built twice](bugs/parcel-built-twice.md)
- [A node with no whole copy brought the end of a log, and `MGET` read across the gap](bugs/partial-log-tore-a-read.md)
- [A parting closed links that worked](bugs/parting-closed-sound-links.md)
- [A parting closed a sound link to a third site](bugs/parting-closed-the-way-round.md)
- [Parts compressed far worse than one file, and did not fit](bugs/parts-compressed-worse-than-one-file.md)
- [A value that lost only in passing stayed listed](bugs/passing-loser-stayed-listed.md)
- [A path that dropped large packets stopped most of the mesh](bugs/path-drops-large-packets.md)
- [A peer's pause counted as a break, and put off a failover (open)](bugs/pause-counted-as-a-break.md)
- [A site that paused with its host served a deleted user](bugs/paused-site-served-a-deleted-user.md)
- [A paused virtual machine serves on its old proof](bugs/paused-virtual-machine.md)
- [A cache's PEEK gave too low an age](bugs/peek-age-too-low.md)
- [`+atoll.peek` read collections that its user was forbidden (4.1)](bugs/peek-by-name-read-collections.md)
- [A site that had fallen behind called its old values fresh](bugs/peek-hid-a-sites-lag.md)
- [A pending entry was shown as deleted in a merge](bugs/pending-entry-was-shown-as-deleted.md)
- [An uncertain change of deadline took its pin's, though that was out of date](bugs/pin-revived-a-deadline.md)
- [A node pinned as a cache took a keeper's place](bugs/pinned-cache-took-a-place.md)
- [A pipeline of writes to small hashes was refused in a merge](bugs/pipeline-of-hsets-was-refused-in-a-merge.md)
- [A pipeline that read its own writes ran out of time](bugs/pipeline-that-read-its-writes-was-refused.md)
- [A limited user's pipelined read got NOPERM](bugs/pipelined-read-got-noperm.md)
- [In a merge, a pipeline's plain reads went back](bugs/pipelined-read-went-back-in-a-merge.md)
- [A polite stop failed writes when the duty crossed a long link](bugs/polite-stop-over-a-long-link.md)
- [A polite stop took over 5 s, or stayed standby](bugs/polite-stop-overran.md)
- [An app that polled its watch fell ever further behind](bugs/polled-watch-fell-behind.md)
- [A write on one connection replaced a later one on another](bugs/pool-order.md)
- [In a merge, a pop gave a job ahead of its record (2.7)](bugs/pop-gave-a-job-ahead-of-its-record.md)
- [A pop under an ID gave its job to two workers](bugs/pop-under-an-id-ran-twice.md)
- [A pop under an ID kept its job out of the list (2.1, 2.2)](bugs/pop-under-an-id-was-not-released.md)
- [A job that was popped in a split was popped again in the merge](bugs/popped-job-returned-in-a-merge.md)
- [`ATOLL.POPPED` left jobs out, and listed finished ones (2.9, the host's side)](bugs/popped-list-was-cut-short.md)
- [A write that a proxy held for 50 ms lost its app's next](bugs/proxy-brief-hold-lost-a-value.md)
- [A write that a proxy held replaced its app's next](bugs/proxy-held-write.md)
- [Publishers stalled a node with many subscribers or patterns](bugs/publishers-stalled-their-subscribers-node.md)
- [Pipelined transactions lost their messages, and the Go client's could hold none](bugs/publishing-transactions-lost-messages.md)
- [A push gave too short a length in a merge](bugs/push-gave-a-short-length-in-a-merge.md)
- [A job that was put back ran twice in one island](bugs/put-back-job-ran-twice.md)
- [Putting a job back undid confirmed writes (2.3)](bugs/put-back-job-undid-other-writes.md)
- [A pop that was put back forgot its next doubt](bugs/put-back-pop-forgot-its-doubt.md)
- [Messages that waited for a link crossed a split at its heal](bugs/queued-messages-crossed-a-split.md)
- [A quiet keeper with many hashes froze every two minutes](bugs/quiet-keeper-froze-for-a-collection.md)
- [A slow client of `ATOLL.WATCH` was sent old values (fixed in the node)](bugs/raw-watch-gave-old-values.md)
- [A slow app's watched values grew old in its socket](bugs/raw-watch-piled-up-in-the-socket.md)
- [In a merge, a read went back on what a script had shown](bugs/read-went-back-after-a-script-in-a-merge.md)
- [A reader that crossed a split to an ended stream got entries again](bugs/reader-crossed-to-an-ended-stream.md)
- [A reader got one writer's entries out of order](bugs/reader-got-one-writers-entries-swapped.md)
- [A reader whose ID was past the end of its expired stream got nil for older entries](bugs/reader-past-an-ended-stream-got-nil.md)
- [Consumers that read their own pending entries stopped all writes](bugs/reading-own-pending-stopped-all-writes.md)
- [The README's test command failed on an idle machine](bugs/readme-tests-starved-each-other.md)
- [/readyz said 200 while a stopping node refused every read](bugs/ready-while-stopping.md)
- [A stuck modem, a lossy radio and a rejoin by satellite](bugs/real-links.md)
- [A rebooted site stripped a renewed hash](bugs/rebooted-site-stripped-a-renewed-hash.md)
- [A job's receipt did not wait for its worker, and a stop dropped it (2.9)](bugs/receipt-did-not-wait-for-the-worker.md)
- [ATOLL.RECEIPT named the epoch of a refused write](bugs/receipt-of-refusal.md)
- [A client that reconnected missed its own write](bugs/reconnect-missed-own-write.md)
- [Records stayed young beside their standby](bugs/records-stayed-young-beside-their-standby.md)
- [`atoll recover` refused a folder that runs with `--copy-of`](bugs/recover-refused-a-copy.md)
- [A recovered mesh took a returning keeper's keys for freed ones](bugs/recovered-mesh-dropped-a-returning-keepers-keys.md)
- [A recovery was noticed too early, too often, or overruled](bugs/recovery-noticed-wrongly.md)
- [A recovered mesh took absent writes for lost ones](bugs/recovery-wrote-off-absent-writes.md)
- [A refused `PUBLISH` was delivered](bugs/refused-message-was-delivered.md)
- [A refused `WATCH` spoiled a pooled connection's next transaction](bugs/refused-watch-spoiled-a-pooled-connection.md)
- [A relay discarded writes that had already been sent again](bugs/relay-discarded-a-resend.md)
- [A collection that was made again often forgot its changes of deadline](bugs/remade-collection-forgot-its-deadlines.md)
- [A remembered password beat the environment's](bugs/remembered-password-beat-the-environment.md)
- [A restarted keeper refused its apps once a site rejoined](bugs/reminder-barred-a-sound-keeper.md)
- [A removal took the deadline off a set that was made anew](bugs/removal-took-a-new-sets-deadline.md)
- [Removals that spared held jobs shut a queue and stalled an island](bugs/removals-that-spared-held-jobs.md)
- [A removed entry held up the runs that followed it](bugs/removed-entry-held-up-later-runs.md)
- [A removed member came back in a merge](bugs/removed-member-returned-in-a-merge.md)
- [A `RENAME` lost a saved member of a set](bugs/rename-after-doubt.md)
- [A RENAME in a merge listed a false conflict](bugs/rename-in-a-merge-listed-a-false-conflict.md)
- [A field that an app renamed over its own became a conflict](bugs/renamed-field-was-its-own-rival.md)
- [A renewal after an uncertain script undid another app's `DEL`](bugs/renewal-after-a-script-undid-a-delete.md)
- [A renewal adds a field's old conflict to its count](bugs/renewal-wakes-a-fields-old-conflict.md)
- [A renewed counter lacked the increments that had expired on the other side](bugs/renewed-counter-lacked-expired-increments.md)
- [A renewed counter lost to the count that followed its expiry](bugs/renewed-counter-lost-to-a-new-count.md)
- [A renewed field's count lost to the one that followed its expiry](bugs/renewed-fields-count-was-replaced.md)
- [A renewed hash came back without a field](bugs/renewed-hash-came-back-without-a-field.md)
- [A renewed member's count has needless conflicts](bugs/renewed-members-count-has-needless-conflicts.md)
- [A renewed stream's reader got its entries again (partly open)](bugs/renewed-stream-repeated-its-entries.md)
- [A repeat confirmed a write that the same connection could not read](bugs/repeat-confirmed-what-its-keeper-lacked.md)
- [A repeat under an ID gave an error for its `PUBLISH`](bugs/repeat-gave-an-error-for-its-publish.md)
- [A repeat under an ID ran twice just after a heal (4.3)](bugs/repeat-ran-twice-after-a-heal.md)
- [In a merge over a thin link, repeated answers and backlog shut out a site's writes](bugs/repeated-answers-filled-a-thin-link.md)
- [A repeated `atoll conflicts restore KEY` undid itself](bugs/repeated-restore-undid-itself.md)
- [A repeated take blocked the take behind it](bugs/repeated-take-blocked-its-pipeline.md)
- [A replaced value was listed in a merge of three islands (open)](bugs/replaced-value-was-listed-in-a-merge.md)
- [A sound UTF-16 file was called cut short](bugs/replacement-character-in-an-import.md)
- [A replayed "gone" ended a link](bugs/replayed-gone.md)
- [A refusal began with two dashes](bugs/reply-began-twice.md)
- [A request that no node could decode closed links](bugs/request-that-no-node-could-decode.md)
- [A write that lost to a freed delete stayed the value on its own site](bugs/rescue-did-not-end-a-written-off-write.md)
- [The rescue failed on a node's own LAN address](bugs/rescue-on-own-address.md)
- [A resend counted twice after its node was killed](bugs/resend-after-a-kill.md)
- [An increment counted twice if its connection broke within 0.6 s](bugs/resend-after-a-quick-break.md)
- [A resend counted twice if the island had stalled, and not the node](bugs/resend-after-the-island-stalled.md)
- [go-redis counted twice when its network dropped out](bugs/resend-before-the-close.md)
- [Three kinds of resend escaped the guard](bugs/resends-that-escaped-the-guard.md)
- [A resent `ACL DELUSER` was confirmed unsaved](bugs/resent-deluser-was-unsaved.md)
- [A resent increment of a field counted zero times](bugs/resent-field-increment-counted-zero-times.md)
- [A put that was resent with its token was spent twice](bugs/resent-put-was-spent-twice.md)
- [A restore under one ID left a stock empty](bugs/resent-restore-left-a-stock-empty.md)
- [RESET kept a connection open with no password](bugs/reset-and-auth.md)
- [`RESET` left a ceiling and a refused token](bugs/reset-kept-a-ceiling.md)
- [A restart made a cache serve a value that it was refusing as too old](bugs/restart-cleared-a-caches-debt.md)
- [A restart turned a debt into a merge's backlog](bugs/restart-cleared-a-debt.md)
- [A restart ended a set that a written-off site had brought back](bugs/restart-ended-a-returned-set.md)
- [A restart in a split forgot a gap](bugs/restart-forgot-a-gap.md)
- [A restart forgot an increment whose reply was not delivered](bugs/restart-forgot-undelivered-reply.md)
- [A keeper's restart changed the versions of keys that nobody wrote](bugs/restart-lifted-versions.md)
- [After a cut merge, a keeper that restarted hid a conflict](bugs/restarted-keeper-hid-a-conflict.md)
- [A keeper that had missed a write gave its next OK with no wait for another site](bugs/restarted-keeper-waited-for-no-site.md)
- [Keepers that restart behind, and then a break: looked at, not changed](bugs/restarted-keepers-then-a-break.md)
- [A restart of a site's new nodes made its old keepers drop every copy](bugs/restarting-successors-dropped-copies.md)
- [Restarts in a merge made a sound keeper refuse reads](bugs/restarts-in-a-merge-bound-a-keeper.md)
- [No backup could be restored once every keeper's disk was gone](bugs/restore-after-all-keepers-lost.md)
- [A restore counted a stock that it left alone as written](bugs/restore-counted-a-stock-as-written.md)
- [A restore dropped conflicts](bugs/restore-dropped-conflicts.md)
- [A restore failed after the recovery of a damaged folder](bugs/restore-failed-after-recovering-a-damaged-folder.md)
- [A restore gave a live group the place of a destroyed one](bugs/restore-gave-a-group-a-destroyed-ones-place.md)
- [A restore listed a dismissed counter again (partly open)](bugs/restore-listed-a-grown-counter-again.md)
- [A plain restore made a group with no round skip entries](bugs/restore-made-an-old-group-skip.md)
- [A restore gave every node one node's password](bugs/restore-pinned-a-password.md)
- [A restore repeated entries to a reader](bugs/restore-repeated-entries-to-a-reader.md)
- [A restore lists a dismissed counter again (partly open)](bugs/restore-revived-a-dismissed-counter.md)
- [A restored collection kept a later deadline, and vanished](bugs/restored-collection-kept-a-later-deadline.md)
- [A restored conflict lost its node's name](bugs/restored-conflict-lost-its-node.md)
- [A restored delivery was swept away before its group came](bugs/restored-delivery-was-swept-before-its-group.md)
- [Restored entries lost to an earlier trim](bugs/restored-entries-lost-to-an-earlier-trim.md)
- [A restored stock counted twice](bugs/restored-stocks-counted-twice.md)
- [A restored user gained every command that was newer than its backup (4.1)](bugs/restored-user-gained-new-commands.md)
- [A restored user regained a right that a merge had denied](bugs/restored-user-regained-a-revoked-right.md)
- [Retiring a keeper stranded its shares](bugs/retired-keeper-stranded-its-shares.md)
- [Retiring nodes by the manual lost writes](bugs/retiring-loses-writes.md)
- [A retried renewal undid another app's DEL](bugs/retried-renewal-undid-a-logout.md)
- [A question that came back cost a write its second](bugs/returned-question-refused-a-write.md)
- [A node that restarted showed less than it had](bugs/returns-with-less.md)
- [A revoked administrator kept its connection](bugs/revoked-admin-stayed-connected.md)
- [A reworded refusal was no longer final](bugs/reworded-refusal-was-no-longer-final.md)
- [Nodes too small for the store stopped new keys, or their own reads](bugs/room-small-nodes.md)
- [A rough trim was refused for good](bugs/rough-trim-was-refused-for-good.md)
- [A site that lost a thin link refused a collection that it had just read](bugs/row-log-began-too-late.md)
- [A hidden row was never tidied](bugs/row-was-never-tidied.md)
- [A rule with no effect got `OK`](bugs/rule-with-no-effect.md)
- [A break that a satellite bridges between two small nodes gave a second host](bugs/satellite-bridge-gave-two-hosts.md)
- [A saved transaction that published said `TRYAGAIN`](bugs/saved-transaction-said-tryagain.md)
- [A scan listed the reserved key of a row](bugs/scan-listed-a-rows-key.md)
- [A listing never ended when its pages went to different nodes](bugs/scan-never-ended.md)
- [Many scans through a cache deposed its keepers](bugs/scans-deposed-keepers.md)
- [What a script had shown in a merge went back after a split (partly open)](bugs/script-goes-back-after-a-cut-merge.md)
- [Scripts gave other numbers than Redis, or stopped halfway where it goes on](bugs/scripts-differed-from-lua.md)
- [A script's own error passed for a refusal](bugs/scripts-error-passed-for-a-refusal.md)
- [A script's big numbers and verbatim strings came as plain strings](bugs/scripts-lost-two-resp3-types.md)
- [Scripts shared one TIME](bugs/scripts-shared-one-time.md)
- [A second break hid the end of the first](bugs/second-break-hid-the-end-of-the-first.md)
- [A side elected a host before its split was real](bugs/second-host-before-a-real-split.md)
- [A second import passed half a stream](bugs/second-import-passed-half-a-stream.md)
- [A second loser erased a field's conflict](bugs/second-loser-erased-a-fields-conflict.md)
- [A second `MSET` hid that a site lacked the first](bugs/second-mset-hid-the-first.md)
- [A second password dropped each node's own](bugs/second-password-dropped-the-own.md)
- [One bad sector where a checkpoint's frames met its parity lost the file](bugs/sector-beside-parity.md)
- [Five short breaks on a long path gave two hosts](bugs/serving-through-breaks.md)
- [A session's saved SET lost to its own earlier SET](bugs/set-below-own-write.md)
- [A `SET` in a merge hid that the host lacked an `MSET`](bugs/set-in-a-merge-dropped-its-tie.md)
- [A `SET` in a merge dropped the tie of an `MSET` that had lost its key](bugs/set-of-a-conflict-dropped-the-losers-tie.md)
- [A SET of an expired key erased a collection that the other side had renewed](bugs/set-on-an-expired-key-erased-a-renewed-collection.md)
- [A `SET` through the other side's keeper showed half of its own site's `MSET`](bugs/set-through-the-other-sides-keeper.md)
- [Settings passed unread](bugs/settings-passed-unread.md)
- [A token's mark of settled doubts outlived its records](bugs/settled-mark-outlived-its-records.md)
- [Seven oddities of merges (five open)](bugs/seven-oddities-of-merges.md)
- [An HTTP app with another app's token could never write a key that the other kept writing](bugs/shared-token-starved-http.md)
- [Shedding losers filled a thin link](bugs/shedding-filled-a-thin-link.md)
- [Breaks of just under 2 s gave a second host again](bugs/short-break-gave-two-hosts-again.md)
- [A node from a real split carried a short break's writes past the barrier](bugs/short-break-rode-with-a-restart.md)
- [A Go client with short deadlines never left a silent node](bugs/short-deadlines-never-left-a-silent-node.md)
- [A new Go client with short deadlines was never served a read](bugs/short-deadlines-never-passed-the-first-read.md)
- [A hash with a very short deadline filled its head (partly fixed)](bugs/short-lives-filled-a-head.md)
- [A settings file that was cut short stopped the next start](bugs/short-settings.md)
- [With a short timeout, a new connection missed its app's write](bugs/short-timeout-missed-own-write.md)
- [A shorter author broke old checkpoints](bugs/shorter-author-broke-old-checkpoints.md)
- [`serve --show-settings` passed files that could not start](bugs/show-settings-passed-bad-files.md)
- [What a restarted keeper showed barred keys that had been set since](bugs/showing-barred-keys-that-were-set-since.md)
- [A silence ended though nobody had heard the silent nodes](bugs/silence-ended-with-no-word.md)
- [One stalling gateway stopped every read for 2.5 s](bugs/silence-went-round.md)
- [Silent keepers passed for merged](bugs/silent-keepers-passed-for-merged.md)
- [The simulator judged a reading while the floor rose](bugs/simulator-judged-a-rising-floor.md)
- [A write seemed to be saved without a sync: refuted](bugs/simulator-missed-a-synced-batch.md)
- [A site that slept through a mesh's first change of users served `default`](bugs/site-slept-through-the-first-users.md)
- [A site that had left the feed stayed off it for minutes](bugs/site-stayed-off-the-feed.md)
- [Old keepers dropped their copies before larger new nodes had theirs](bugs/site-without-a-copy.md)
- [One slow copy through a small gateway held up every other merge](bugs/slow-copy-blocked-a-gateway.md)
- [A slow HTTP watcher got values that had long been replaced](bugs/slow-http-watch-got-old-values.md)
- [A merge over an idle satellite link missed its 30 s](bugs/slow-merge-on-a-long-path.md)
- [A slow merge stopped every key at a healthy site](bugs/slow-merge-stopped-every-key.md)
- [A dead name server, and a mesh that was founded anew](bugs/slow-names-and-a-new-founding.md)
- [A slow reader's watched values grew old, and it was never told](bugs/slow-reader-was-never-told.md)
- [Small faults of rights and input (4.14)](bugs/small-faults-of-rights-and-input.md)
- [Five smaller findings of the last audit](bugs/small-findings-of-the-last-audit.md)
- [A small relay filled the store, and the status was wrong about outgrown nodes](bugs/small-relay-filled-the-store.md)
- [Small increments of a score did not add up](bugs/small-score-increments-did-not-add-up.md)
- [A transaction within the stated limits was called too large](bugs/small-transaction-was-too-large.md)
- [A backup on a restarted cache lacked the other side's writes](bugs/snapshot-before-a-merge.md)
- [A node on a disk snapshot vouched for what its folder had since done](bugs/snapshot-vouched-for-lost-state.md)
- [A put that a solo node had saved ran again in another island](bugs/solo-put-was-spent-twice.md)
- [Saved writes stayed in a log that 0.6.0 had set aside](bugs/sound-log-was-set-aside.md)
- [A closing client's `DEL` beat another island's adds, or was refused](bugs/spared-del-beat-unseen-adds.md)
- [A plain split made writes wait over 5 s at 400 nodes](bugs/split-wait-outlasted-held-writes.md)
- [A split just after a handover was waited out twice](bugs/split-waited-out-twice.md)
- [Two stale reads in storms with carried files](bugs/stale-reads-in-carrying-storms.md)
- [A node took its own stall for a failing path](bugs/stall-made-a-parting.md)
- [A standby of both sides discarded a saved write](bugs/standby-of-both-sides-discarded-a-saved-write.md)
- [A starved audit saw old reads and lost messages](bugs/starved-audit-saw-old-reads-and-lost-messages.md)
- [Starved caches hung the disk that all nodes share](bugs/starved-caches-hung-the-disk.md)
- [A starved host kept a lost standby for 5 s](bugs/starved-host-kept-a-lost-standby.md)
- [A starved host kept its office](bugs/starved-host.md)
- [A starved keeper held its answers through two elections](bugs/starved-keeper-held-its-answers.md)
- [A leaf was dropped under a load that all nodes shared](bugs/starved-leaf-was-dropped.md)
- [Starved relays look like a path that keeps failing (5.7, traced and not changed)](bugs/starved-relays-look-like-a-failing-path.md)
- [A starved run of `tidewater` broke three promises about answers](bugs/starved-tidewater-answered-wrongly.md)
- [The status gave no cause for a link that could not be made](bugs/status-gave-no-cause.md)
- [With a short timeout, the status called a sound node stuck](bugs/status-outlasted-short-timeout.md)
- [A steady counter was refused for as long as it had been running](bugs/steady-counter-refused.md)
- [A steady counter was doubted for twice as long on a busy node](bugs/steady-counter-was-doubted-twice-over.md)
- [A stock's correction was taken from another site's share](bugs/stock-correction-took-another-share.md)
- [A stock stopped taking back resent takes](bugs/stock-stopped-correcting-resends.md)
- [A polite stop cut a pipeline, and its resend counted twice](bugs/stop-cut-a-pipeline.md)
- [A polite stop left HTTP writes uncertain, with no ID](bugs/stop-left-http-in-doubt.md)
- [A stopping node told a blocked reader that its time was up](bugs/stop-passed-for-a-timeout.md)
- [A cache that was stopped refused as if it had crashed](bugs/stop-was-saved-as-a-crash.md)
- [A store that outgrew memory crash-looped its keepers](bugs/store-outgrew-memory.md)
- [A copy within the limits was refused if its target had the same members](bugs/store-over-old-members-was-refused.md)
- [An entry behind a gap in the feed gave nil](bugs/stranded-entry-gave-nil.md)
- [A member under an empty head left the conflicts until it was archived](bugs/stray-member-was-not-listed.md)
- [In a merge, commands on a stream missed the app's own entries and group](bugs/stream-commands-missed-own-entries.md)
- [Two tests of long input failed under the race detector](bugs/stream-tests-under-the-race-detector.md)
- [A stream was joined under a head that had expired](bugs/stream-was-joined-under-an-expired-head.md)
- [In a merge, a stream went back on its own command's answer](bugs/stream-went-back-on-rows-only-read.md)
- [A stream's deadline did not move with the others](bugs/streams-deadline-ignored-the-clock.md)
- [A string's `DEL` beat later adds to a set](bugs/strings-del-beat-later-adds.md)
- [A pipeline of subscriptions was answered late](bugs/subscribe-pipeline-late.md)
- [A subscriber that changed nodes heard messages twice](bugs/subscriber-hears-a-message-twice.md)
- [Subscribers missed events, and were not told](bugs/subscribers-not-told.md)
- [A confirmed subscription heard nothing](bugs/subscription-after-a-refused-one.md)
- [A new keeper froze at the end of its first parcel](bugs/survivors-held-the-loop.md)
- [Sweeps while the last fixes came in](bugs/sweeps-during-the-fixes.md)
- [Sweeps during the fixes for release 0.4](bugs/sweeps-of-0.4.md)
- [A take, a put and a take in one transaction were never accepted](bugs/take-put-take-was-refused.md)
- [Takes were refused for some seconds after a holder restarted in a merge](bugs/takes-refused-after-a-restart-in-a-merge.md)
- [Takes were refused while a restarted holder caught up](bugs/takes-waited-for-a-restarted-holder-to-catch-up.md)
- [A member's tally began again after a `DEL`](bugs/tally-began-again-after-a-delete.md)
- [A site that rejoined over a thin link could not use its own collections](bugs/thin-merge-refused-collection-writes.md)
- [A path too thin for the feed was never left](bugs/thin-path-never-left.md)
- [A third island's collection undid an expiry](bugs/third-collection-undid-an-expiry.md)
- [A renewed collection lacked what had expired at a third site](bugs/third-sites-expired-members-stayed-gone.md)
- [An uncertain write outlived its session's `DEL` beside a third site's hash (partly open)](bugs/third-sites-hash-dropped-a-doubted-delete.md)
- [Bulk writes from a third site moved the host](bugs/third-sites-writes-moved-the-host.md)
- [Four seconds alone gave a keeper 25 s more of old reads](bugs/time-alone-renewed-an-excuse.md)
- [With TLS, one connection too many ended the node](bugs/tls-crash-at-the-connection-limit.md)
- [A wave of TLS clients unseated a small host](bugs/tls-wave-unseated-a-host.md)
- [A token protected only its last 64 doubts](bugs/token-forgot-its-older-doubts.md)
- [A token from before a recovery was told to try again for ever](bugs/token-from-before-a-recovery.md)
- [A token let guesses of a given secret be tested](bugs/token-tests-a-given-secret.md)
- [Tokens outgrow their limit after thousands of standby crashes](bugs/tokens-outgrow-their-limit.md)
- [Past 50 backups at one keeper, they pushed each other out](bugs/too-many-backups.md)
- [Four tools hung, failed or misled on plain use (parts of 3.9 and 3.10)](bugs/tools-hung-or-misled-on-plain-use.md)
- [Five misleading tools that a new operator still found](bugs/tools-that-still-misled.md)
- [After a cut merge, a transfer's totals can show half of another (open)](bugs/totals-show-half-a-transfer.md)
- [One transaction deposed host after host](bugs/transaction-deposed-the-host.md)
- [A transaction that read two keys was refused while only its host was still merging](bugs/transaction-refused-while-only-its-host-merged.md)
- [A transaction's reply had no bound](bugs/transaction-reply-had-no-bound.md)
- [A queue that the far site had trimmed delivered nothing in a merge](bugs/trimmed-queue-delivered-nothing-in-a-merge.md)
- [A tunnel listed after 26 container bridges was never used](bugs/tunnel-behind-container-bridges.md)
- [Two bad spots in a checkpoint could not be mended, 1 time in 16](bugs/two-bad-runs-beat-the-parity.md)
- [Two requests kept a host busy by replacing each other's fetch](bugs/two-fetches-replaced-each-other.md)
- [Two more cases of nodes that refused](bugs/two-more-cache-cases.md)
- [Two partings at once closed a sound link](bugs/two-partings-closed-a-sound-link.md)
- [Two pops in doubt each left their job to the other](bugs/two-pops-in-doubt-lost-their-job.md)
- [Two silent nodes under different parents had a host unnoticed](bugs/two-silent-nodes-under-different-parents.md)
- [Two storms that a shift of timing failed (parts of 6.1 and 6.9)](bugs/two-storms-that-a-shift-of-timing-failed.md)
- [`NOT_SAVED` for a saved write, after a new disk or `forget`](bugs/unaccounted-folders.md)
- [An uncertain DEL beat its session's later HSET, if the hash was made again](bugs/uncertain-del-beat-a-field-of-a-remade-hash.md)
- [An uncertain EXPIRE ended its session's later members](bugs/uncertain-expire-ended-later-members.md)
- [An uncertain command on a consumer group undid its session's later one](bugs/uncertain-group-command-undid-a-later-one.md)
- [An uncertain pop or `DEL` spoilt a member's later increment](bugs/uncertain-removal-beat-later-member-increment.md)
- [An uncertain SET left half a hash](bugs/uncertain-set-left-half-a-hash.md)
- [An uncertain `SET` that lost still restarted a field's count](bugs/uncertain-set-restarted-a-fields-count.md)
- [An uncertain change of type undid its session's later deadline](bugs/uncertain-type-undid-a-later-deadline.md)
- [An uncertain collection, or a short-lived value, ended its session's later count](bugs/uncertain-write-ended-a-later-count.md)
- [An uncertain write undid its session's later `PERSIST` or `EXPIRE`](bugs/uncertain-write-undid-later-deadline.md)
- [An uncertain `XADD` revived a stream that its session had deleted](bugs/uncertain-xadd-revived-a-stream.md)
- [Users that had not changed waited for those that had](bugs/unchanged-users-waited.md)
- [A mesh that started unmerged served only plain `SET`s](bugs/unmerged-start-refused-conditions.md)
- [Starting a mesh whose sites had not merged stopped all writes](bugs/unmerged-start-stopped-all-writes.md)
- [A node that had not met its mesh guessed at tokens](bugs/unmet-node-guessed-at-tokens.md)
- [A file with a broken inode stopped every start](bugs/unopenable-file.md)
- [Unread replies of collections took a host to 3.4 GB](bugs/unread-collections-exhausted-memory.md)
- [A busy ioredis app counted twice after its node was killed](bugs/unread-reply-at-a-kill.md)
- [Storms that "did not converge" with equal data](bugs/unsettled-spare-keeper.md)
- [A vacated head lost to a third site's, and took its members with it](bugs/vacated-head-lost-its-members.md)
- [A counter's version fell after a loser's deadline](bugs/version-fell-after-a-losers-deadline.md)
- [A string's version fell when another island freed the head beside it](bugs/version-fell-with-a-freed-head.md)
- [A node waited for good for records that had been discarded](bugs/void-records-barred-reads.md)
- [A voided restore let a stock overspend in the next split](bugs/voided-restore-let-a-stock-overspend.md)
- [The wait for word of a closed client began before it was asked](bugs/wait-for-a-close-began-before-the-question.md)
- [Fetches that waited for room slowed each other](bugs/waiting-fetches-slowed-each-other.md)
- [Four waits behind red tests](bugs/waits-behind-red-tests.md)
- [A watch is nearly 4 s behind before it ends](bugs/watch-is-silent-behind-a-queue.md)
- [`WATCH` missed a key that was made, deleted and freed](bugs/watch-missed-a-freed-key.md)
- [A guarded DEL removed merged members that nobody had seen](bugs/watch-missed-merged-members.md)
- [A weak secret was accepted, and tokens let guesses of it be tested](bugs/weak-secrets.md)
- [`init` accepted a well-known phrase as the secret](bugs/well-known-secret.md)
- [What a million of the explorer's histories found](bugs/what-a-million-histories-found.md)
- [What a tester of the new import found](bugs/what-a-tester-of-the-new-import-found.md)
- [Healthy caches answered "this node is alone" when a keeper came back](bugs/woken-keeper-said-alone.md)
- [A woken node served `default` after it was turned off](bugs/woken-node-served-default.md)
- [A watch went back, and an ID ran twice, in a merge behind a thin link](bugs/word-of-a-write-took-a-watch-back.md)
- [A write after an expiry erased a renewed member](bugs/write-after-an-expiry-erased-a-renewed-member.md)
- [A write just after an uncertain one beat another island's later write](bugs/write-after-doubt-beat-a-later-one.md)
- [After a thin link failed, a write built on an older row than its app had seen](bugs/write-built-on-an-older-row.md)
- [A moved session's write was never answered (4.6)](bugs/write-hung-between-two-waits.md)
- [A write listed a member that had come back](bugs/write-listed-a-member-that-had-come-back.md)
- [A write was overtaken by the app's next, on another connection](bugs/write-overtaken-on-another-connection.md)
- [A transaction that wrote its keys showed half of a transfer](bugs/writing-transaction-showed-half-a-transfer.md)
- [A written-off site's edit joins a later hash of that name](bugs/written-off-edit-joins-a-remade-hash.md)
- [A written-off site's members never met what had been freed](bugs/written-off-members-merged-by-other-rules.md)
- [A written-off site's renewed collection vanished](bugs/written-off-renewal-lost-its-members.md)
- [A written-off site erased the other sites' new increments](bugs/written-off-site-erased-new-increments.md)
- [A written-off site lowered the versions of missing keys](bugs/written-off-site-lowered-versions.md)
- [A written-off site's fields vanished in a carried merge](bugs/written-off-sites-fields-vanished-by-file.md)
- [A written-off site's merge never ended](bugs/written-off-sites-merge-never-ended.md)
- [A written-off site's new keys go to the history](bugs/written-off-sites-new-keys-go-to-the-history.md)
- [A lost `MSET` failed backups whenever any node was off](bugs/written-off-tie-comes-back.md)
- [Five wrong answers of the last sweep](bugs/wrong-answers-of-the-last-sweep.md)
- [XADD with an exact trim left entries in a merge](bugs/xadd-did-not-trim-in-a-merge.md)
- [XADD missed its own entries after a thin link had failed](bugs/xadd-missed-own-entries-after-a-thin-link.md)
- [In a merge, XREAD gave nil for its connection's own entry](bugs/xread-missed-its-own-entry-in-a-merge.md)
- [A confirmed write that damage had zeroed passed for one that was never saved](bugs/zeroed-frame-passed-for-a-tear.md)
