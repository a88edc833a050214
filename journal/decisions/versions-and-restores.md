# One value for a version, and restores that drop nothing

## A counter's version
It was the base and the count of increments. Two islands that each added once showed one version as 35 and as 37, and `SETIF` with the one succeeded on the other.
The property test missed it because it compared values only when one state covered the other, and the audit excused counters outright. Both exemptions are gone.

| Option | |
|---|---|
| Add a hash of the tallies | Names the exact increments. But a backup has only a loser's total and count, so a restored loser would get another version, and a hash can clash. |
| Add the last increment's dot | The same trouble with backups, and two joins can share a last increment and differ in the rest. |
| **Add the total** | Chosen. Exact by construction, nothing stored changes, and an old backup's version can be completed from its value. |

Two islands that reach the same total in as many steps still share a version. It then names one value, which is all that a condition needs.
An old counter version is a prefix of the new, so it sorts in the right place. I let it fail every condition: accepting it would keep the fault.

Looking for other places where a count stood for a state found two.
- A loser from a second backup could push out the listed one on the same base. Adoption now only adds.
- A dismissal holds a count. If the dismissed counter was still a live sibling and its own island then replaced it, that count hid a third island's increments. A dismissal now archives what it counted.

One is left. With `--history-age`, dismissed increments can age out before their dismissal does, which then hides as many unseen ones on that base until it goes too.
Fixing it needs each origin's count in the dismissal, which is a new stored format.

## Restores
| Option | |
|---|---|
| Demand the key's version | Breaks every caller. |
| Refuse if the key was written after the merge | The caller may well have seen that write, and may not have seen the merge's winner. |
| Use the session's frontier | It says what the node held, not what the person looked at. |
| **Keep the replaced value unless the caller names its version** | Chosen. Old calls work and lose nothing. The price is a conflict left behind. |

A replaced delete is not kept, nor an equal value: neither is a value that could be lost, and `restore --overwrite` must be harmless to repeat.

That command now reads first. 500 small values can replace 32 MB of large ones, and a host refuses a request whose records pass 2 MiB, so it cuts batches by what they replace.
For 1 million keys on two shared cores it took 10.8 and 10.6 s, against 9.5 and 8.6 s for the plain `MSET`s that `--discard` still sends.
