# Leads that are left after merging by lives (open)

Each was seen on release 0.6.0's code, and none has a test that is expected to fail.

## Wrong answers

| Lead | To repeat it |
|---|---|
| After a cut, a hash has a deadline where the oracle has none. It is [the one that the heal gives](what-a-million-histories-found.md#the-last-three) | `go test ./internal/island/order -run AgreeWithTheModel -explored 1 -first-history 15045973` |
| An island lists a renewed increment late, if it had the ended increment before it meets the renewal's island | See [what the explorer found](what-a-million-histories-found.md#the-last-three) |

## Scripts that pass by their seeds' timing

The first three also fail on other seeds without lives.

| Test | Failure |
|---|---|
| `TestABriefMeetingBeforeARealSplit…` | 5.45 s with no write, in 3 of 180 runs; seeds 29 and 82 |
| `TestReadsGoOnThroughStallsInAMerge` | No read for 2.4 s |
| `TestAnIdleLeafWakesForLittleButItsProofs` | 35 passes a second |
| `TestTheKeepersOfALargeSiteRestartTogether` | A storm of links, and a wait of 5.9 to 6.8 s, in 1 of 30 runs |
| `TestASiteThatRejoinsOverAThinLinkRunsEveryCommand…` | On seed 12 a new ID's verdict is unknown 6 s after the heal |

## Processor time

Microseconds of the whole mesh for each write, on `atoll up --direct`. Each is one run on a crowded machine, before the store stopped judging every row at each end.

| Write | 0.5.0 | Lives |
|---|---|---|
| `SET`; `INCR` | 31; 37 | 27; 35 |
| `HSET` | 91 | 158 |
| `XADD` | 124 | 168 |
| One hot string limiter | 91 | 377 |
| 300 hash limiters of 100 ms, in Lua | 252 | 1,562 |
| A sliding window in a sorted set | 264 | 740 |
| `ZADD` and `ZPOPMIN` on ten keys | 321 | 1,155 |

After that change, one hot hash of 100 fields took 360 to 650 with windows of 100 ms, and 1,300 to 2,000 with 20 ms. Release 0.5.0 takes 150 with either.
A key carries its ended lives until a roll call, and each write decodes and encodes its whole head. That has since become [a quarter to a half cheaper](../decisions/the-hosts-ceiling.md), but still grows with the lives.

## The main job's first merge

In one run of `tidewater`, the merge at 65 s could be read everywhere only after 150.9 s. A site may have [left the feed and stayed off it](../decisions/when-a-parcel-is-joined.md).

## The wait at a heal

With [the import's deadline](../decisions/when-a-parcel-is-joined.md) and [the keeper's window](../decisions/an-overload-ends.md), the first merge is readable after 21.3 s in three runs. But heals wait longer. These are the longest waits in seconds, in two calm runs of each build, in turn:

| Event | 0.5.0 | Now |
|---|---|---|
| The heal at 65 s | 2.72; 1.73 | 3.35; 4.16 |
| The kill at 95 s | 2.63; 2.29 | 1.68; 1.80 |
| The split at 175 s | 4.99; 5.19 | 5.62; 5.28 |
| The heal at 190 s | 3.41; 4.87 | 6.58; 6.82 |

Nobody has traced it. Neither change has been measured alone at full size, and joining at once had raised such waits to 15 s. With 853 s of processor time withheld, every event still waited 12 to 14 s.

It has since been [traced](../decisions/long-passes-and-links.md).
