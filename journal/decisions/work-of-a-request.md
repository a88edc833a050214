# One budget for a request, and a warning before a long turn

**Problem.** One transaction within the limits held the host for seconds, and each retry deposed the next host. Scripts had a limit in steps. Transactions had none, and several kinds of work were charged far below their cost.

## What it costs

A host's milliseconds for one request, from one run each on a shared machine. "Before" already has the pending rows chained by collection.

| Request | Before: order, show | Charged | After: order, show | Charged |
|---|---|---|---|---|
| 10 `SUNIONSTORE` of 10,000, which is refused | 513, 0 | 403 | 242, 0 | 201 |
| 6 of those | 146, 138 | 134 | 153, 94 | 134 |
| 3 `ZUNIONSTORE` of denormal scores | 119, 890 | 67 | 84, 166 | 67 |
| 20 `SSCAN` with a pattern of 2 kB | 1,190, 0 | 9 | 149, and refused | 30 |
| `XREADGROUP … 0` past 90,000 pending entries | 192, 0 | 21 | 184, 0 | 201 |
| 5 of those | 820, 0 | 108 | 259, and refused | 279 |

A match now counts its steps and stops with the budget. A row of a stream costs what reading a state does. A request whose moved members alone are too large gets no second run. A request has 14 million steps in all, which is the least that allows every single command within its limits.

## The wrong guess

I expected that to be enough. The case still changed the host twice: a neighbour on a quiet LAN drops a link after about 280 ms of silence, and the first long transaction on a cold heap took 550 ms.

| Option | Verdict |
|---|---|
| A lower limit | Not built. It would refuse transactions that work today, and a slower processor would pass any limit. |
| Yield in the middle of a request | Not built. A merge could change the store under it, and showing its batch must be one turn anyway. |
| Longer timeouts for all links | Not built. Every crash would cost more. |
| Warn the neighbours first | Chosen. |

A host that finds a request to be heavy sends the warning, and runs it 20 ms later. A keeper sends it as it takes a batch of 8,192 records, ahead of its sync. The neighbours then keep the link for 1.2 s. Such a turn does not count towards being a slow node, and one of over 150 ms rests the host by the clock.

Three nodes on two cores then took each of six heavy loads for 8 s, with no new epoch and no failed write of another app. The longest waits of those were from 0.2 s, for scripts with costly patterns, to 1.5 s, for `XPENDING` of 90,000 entries through a cache.

**Cost.** A command that moves over 5,000 members, or looks at over 50,000, may wait 20 ms more. A crash just after a warning is noticed up to 0.9 s later.

## What a tester found in the first version

- The warning was sent once an op had done its work, so one long command ran unwarned, and twice. An op now gets only 600,000 steps until the neighbours are warned.
- The real cost of a row also counted towards being a long request, so a read of 50 entries queued behind reads a thousand times its size. It now counts only towards the rest and the limit.
- Five `DELCONSUMER` beside 30,000 pending entries passed the new limit. The index now keeps a hash of each pending entry's consumer, so those of others cost an eighth. The table's last two rows are from before that.
