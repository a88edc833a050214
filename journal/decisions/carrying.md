# A carried file is a merge that was cut short

## The problem

A tester took data between two sites by backup and restore. The true stock was 59. `restore` left 60, `--overwrite` gave 69, and a deleted key came back. A restore makes new writes, where a merge joins states.

## What the file has

All that a new link would bring: the feature level, the directory of nodes, the users, and a parcel.

| Option | Verdict |
|---|---|
| Only the changes since the last file | Not built. A lost stick would block all later ones, and the sender would need to know what each site has |
| The whole store, joined whole | Built. With 1% of 2 million keys new, it took 3.8 s, the node grew by 84 MiB, and an `MGET` waited 1.4 s |
| The whole store, of which the receiver keeps what it lacks | Chosen. 2.1 s, 16 MiB and 20 ms |

The directory was no part of the first plan. Without it, two sites that were founded apart each take themselves for the whole mesh. Each would free deleted keys, and then treat the other's writes as a forgotten node's.

The node encrypts, since the command line has no secret. Nothing changes until the last frame has been checked.

## How the island learns of it

The read barrier excuses only records that come with a node from across a real split. Here no node comes. In the simulator, a file of 5.3 MiB entered an island of two sites with 3 Mbit/s between them. Longest waits for other keys, over three seeds and two points of entry:

| Option | Read | Increment | Host |
|---|---|---|---|
| The keeper just takes the parcel in | 1,011 to 1,093 ms | 81 to 187 ms | Changed in 3 of 6 |
| It first names the records in its account, and all nodes exempt them | 12 to 29 ms | 558 to 701 ms | Stayed |
| They are also waived at once, until a member has them | 11 to 19 ms | 80 to 130 ms | Stayed |

In the second, the host took them for records that a short break had put out of reach, and held increments for them. The third is the state that a real split leaves in the middle of a merge, so every other rule already covers it, a crash of the carrier too.
The keeper waits for a proof from after the file came before it names anything. So a file cannot excuse writes from across a break that was too short to be a split.

Two things were not built. Counting the records as in reach from the start would have the host ask a keeper for states that it does not have yet. Letting neighbours fetch the parcel while the carrier joins it would save some seconds, but the host would then join with nobody to ask.

A cache keeps a copy while it carries, as it does for any duty. Refusing was the other choice, but nine nodes in ten are caches, and app ports are on loopback by default.

## What stays split

A file is no roll call, so markers are not freed, and a restarted holder's shares stay shut. Both need to know that each node has nothing more, and a file speaks for one keeper at one past moment. Shares need no new rule: a host spends only what a holder in its island grants.

## Figures

Ten real nodes on three cores, which other jobs also used. One site of five had 2 million keys of 48 random characters, and the other none. Eight clients each sent a command every 10 ms. The file was 73 MB, and took 1.4 to 2.5 s and 55 to 75 MiB to make. The command line used 24 MiB.

| Brought in through | All new | 1% new | Longest write | Longest `GET` | `MGET`s refused | Peak memory |
|---|---|---|---|---|---|---|
| A third keeper | 13.6 s | 2.1 s | 63 ms | 31 ms | 0 | 326 MiB |
| A cache | 14.1 s | 1.9 s | 131 ms | 90 ms | 2 | 322 MiB |
| The host | 25.1 s | 6.5 s | 106 ms | 88 ms | 8 | 317 MiB |
| The host, with no clients | 10.9 s | 2.3 s | | | | |
| A link of 200 Mbit/s instead | | | 70 ms | 113 ms | 2 | 298 MiB |

Each is one run. The machine's load average was over 100 shortly after the slow one, and an import gives way to other work. A keeper holds reads of several keys while it joins a parcel, for 2 s or more here, whichever way that came.

The host also refuses writes that read several keys or members while it joins. `HSET`, `ZADD` and a transfer were never refused. Refusals of one client each, in one run:

| The records came | `MULTI` with two `GET`s and a `SET` | `ZPOPMIN` |
|---|---|---|
| By file, through the host | 234 | 235 |
| By file, through a third keeper | 61 | 143 |
| By link, with the client on the side that had them | 113 | 238 |
| By link, with the client on the host's side | 0 | 16 |

That is not mended.

## A wrong guess about the checker

With files carried at random through storms, 76 of 225 seeds failed. The drill's checker knows only links, so it found values that "cannot have reached" their nodes. The test now tells it that the islands were in touch while a file brought news. The simulator's own checks go by records, and had found nothing. All 225 then passed, with 668 files that brought news.

Of 300 further seeds, with 1,129 such files, one failed. In seed 5037 writes waited 5.1 s, since a side's best node was starved just as the split began. They waited 5.2 s with carrying turned off.
