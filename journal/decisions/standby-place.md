# The standby is in the host's site

## The problem
Every write waits for a round trip from host to standby. A standby in another site makes that longer, but then one
site's loss cannot take both.

## Options
The far standby (`374918b`) is a keeper of the nearest other site. [The bench](write-tail.md) is in virtual time.

| | Near | Far |
|---|---|---|
| Tidewater p50 / p99 / p99.9, ms | 47 / 88 / 101 | 58 / 102 / 117 |
| The same, 20 ms syncs | 148 / 227 / 257 | 156 / 237 / 264 |
| Backcountry | 78 / 694 / 743 | 101 / 720 / 807 |
| The same, 20 ms syncs | 179 / 820 / 869 | 200 / 839 / 891 |
| Tidewater: outage at a host crash | 0.78 s | 0.88 s |
| Outage when the host's site is cut off | 1.13 s | 1.30 s |
| `UNCERTAIN` answers then | 4,844 | 1,737 |
| Outage at the heal | 0.33 s | 0.49 s |
| Busiest link, Mbit/s: tidewater, backcountry | 20.4, 1.7 | 19.8, 1.9 |

A far standby costs no extra copy on the radio, since the proposal stands for the feed there.

## What each risks when the host's site is lost
This part is argued, apart from the counts above.

- **Near.** A write of that site can be saved while its batch is still on the radio, or queued for it. If the site is
  destroyed, such writes are gone. Other sites' writes are safe, since the keeper that answers has synced them. No marks
  are in reach either, so every write on its way to the host ends `UNCERTAIN`.
- **Far.** Every saved write is in two sites. The standby's marks settle the writes of its own side of a cut, but not
  those of the host's side, nor of a third. If that radio fails, the host's own site waits for a new standby.
- **Both.** An island of one site has only a near standby, so neither protects what it saves during a split.

## Choice
Near. The promise is to outlast the loss of a machine, and a site that is cut off comes back with its disks. The far one
would make every write 11 to 23 ms slower at p50, and tidewater's outages longer, for a third of the uncertain answers at one kind of event.

The risk of the near standby was later met in [another way](offsite-ok.md).
