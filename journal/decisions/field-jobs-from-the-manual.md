# The field jobs, done from the manual

Lists, moving in, the package, other origins, the dashboard and `--solo` were tried on real processes by a tester that wrote none of them. The machine was crowded, so the runs show no speeds.

## Trying to lose a job

Seven runs of 25 to 60 s had 6 to 11 nodes on two sites, 60 ms apart, or 600 ms in the last. Each had eight queues, with 40 to 56 workers on hosts, keepers and caches: `BRPOP` on nodes that are killed and on those that are not, `BRPOP` with clients that half close, `BLMPOP`, `BZPOPMIN`, pops under an ID, `BLMOVE`, and moves in transactions and scripts. The faults were kills and pauses of hosts, standbys and other keepers, and splits of 1 and 5 s. Every command and reply was recorded, for about 23,000 pushes. The sixth run had the first two fixes below, and the last had all.

Five jobs were lost, each as a worker's own node was killed and its connection with it. The manual says so. Jobs ran twice only across splits of 5 s. The runs on the short link found nothing. The first three faults here came from placing a fault at the right moment.

| Fault | Outcome |
|---|---|
| [A blocked pop lost its job in silence](../bugs/blocked-pop-lost-a-job-in-silence.md) | The worker gets `UNCERTAIN` |
| [A job that was put back ran twice in one island](../bugs/put-back-job-ran-twice.md) | Fixed |
| [A blocked pop froze its node](../bugs/blocked-pop-froze-its-node.md) | Fixed |
| Across 600 ms, a new blocked pop gets `TRYAGAIN` just after a doubt | Open: only later tries wait out a refusal by their own node |
| [`--keep-existing` blended two lists](../bugs/import-blended-two-lists.md) | Fixed |

| For the first | Verdict |
|---|---|
| Pass on every `UNCERTAIN` | Not built. Each split would end every idle Celery worker. |
| Tell the worker once the host is known to have forgotten | Not built. A host that stays away looks like a split, so that can take for ever. |
| An idle worker's tries take nothing, and the others are told | Chosen. |

That job is still lost, as one is if a plain `LPOP` ends `UNCERTAIN`. Saving it needs the host's note of it on a second node. By the code, a loss is still silent if a second fault strikes while the job is going back. Five tries with a keeper's death and then the host's did not repeat that, so it has no case.

## The other jobs

| Job | Result |
|---|---|
| Celery 5.6, RQ 2 and Debian's Sidekiq, with no supervisor | Each ran 20 jobs once, before and after a split, a heal and a host's crash. They were idle at each fault, and none ended. Node-RED was not tried. |
| Import from Valkey 9.1 | Every type, binary and empty keys, deadlines, 30,000 items and a password with signs came over whole. Each key past a limit was named. Nine bad addresses gave an error. |
| Backup, restore, export and expiry of a list | As the manual says |
| The packages | Both build, with static binaries, the unit and the manual. The amd64 binary reads the packed settings. Neither was installed, and no container was built. |
| A page from another origin, in Chromium | It reads and writes only with `--allow-origin`. Without that, its `POST` wrote nothing. |
| The dashboard | It pages through 12,003 items, a sorted set by score and a hash, and shows a stock's shares. |
| `--solo` | A truck popped, pushed and counted alone, kept that through a kill, and merged it. |

## Small things

The tester left five, which are fixed: [a password in an error](../bugs/error-showed-a-password.md), [three faults of imports](../bugs/import-passed-with-keys-missing.md), and [an unchecked origin](../bugs/settings-passed-unread.md).

## Node-RED, and the way back

Node-RED 4.1 with node-red-contrib-redis 1.4 pushed and popped through one node of `atoll up`. It got all 80 jobs when it was idle at a split, a heal and a host's crash. At 10 pushes a second, one split ended it: `redis-in` logged `UNCERTAIN` and left its loop, and `redis-out` let a `TRYAGAIN` go uncaught. That was one run. The manual now says so; nothing is fixed.

Release 0.5.0 restored this release's backup of a string, a hash, a sorted set, a stream with a group, and a stock. With a list in it, its dry run passed and its restore failed.

## The package and the container

The amd64 package was installed with `apt` in a fresh Debian 12 from debootstrap. `systemd-analyze verify` passed its unit. The unit's command ran as the user `atoll`, with no capabilities, joined a second node and saved a write. Installing it again kept the node and its settings. Removing and purging it left `/var/lib/atoll`, as meant. It also left the link that enables the service, if systemd was not running; that is fixed.

No systemd ran the unit, so its sandbox is untried, as is `LimitNOFILE`, which this machine refused. The arm64 package has a static arm64 program, and was not run.

No container was built. The file's steps were done by hand, and two such roots founded a mesh, imported, backed up and restored under `chroot`. Reading the file found a fault: a default on `ARG TARGETARCH` replaces BuildKit's own value ([buildx 510](https://github.com/docker/buildx/issues/510)), so arm64 would have got the amd64 program. The fix is untried too.

## Files as people write them

`variants` wrote 155 forms of a config file, a CSV file, a JSON Lines file and a scenario. None was misread in silence, and none crashed. Three ordinary forms were refused, and are now read: a deadline with a space for its `T`, one with no colon in its offset, and `TRUE` in a scenario. The one silent misread, [a second YAML document](../bugs/settings-passed-unread.md), came from reading the code.
