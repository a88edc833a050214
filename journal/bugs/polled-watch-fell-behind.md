# An app that polled its watch fell ever further behind

**Found by** a model-run tester of [the pacing of watches](raw-watch-piled-up-in-the-socket.md), which caused it (`test/cases/watches/polled-watch-falls-behind.py`).

**How it showed.** An app emptied its socket twice a second, while 1,000 keys changed each second. After 12 s it was 6.8 s behind, with no `STALE`.

**Cause.** The node sent nothing while any byte was unread, even its own last send. So each poll got 64 KiB.

**Fix.** A backlog is sent whole, and nothing is held back for over 1 s. The case is now 0.5 s behind. The oldest value of the slow raw reader is 0.8 s old, and that of the slow HTTP reader 0.5 s.

**Tests.** `TestAnAppThatEmptiesItsSocketGetsTheWholeBacklog` and `TestAnAppThatSeldomPollsFindsRecentValuesInItsSocket`.

**Cost.** A poll can lack the last second's writes, which 0.4.0 gave. If more keys change in a second than an app reads in one, values pile up in its socket, as in 0.4.0 (`TestOpenAReplacedValueWaitsInTheSocketOfASlowApp`). This is the oldest value that an app got in 15 s, at 100 ms a value and 50 writes a second, in one run each:

| Keys | 0.4.0 | With no limit on the hold | Now |
|---|---|---|---|
| 8 | 10.9 s | 1.4 s | 1.5 s |
| 15 | 10.9 s | 2.7 s | 7.1 s |
| 30 | 10.8 s | 5.4 s | 10.2 s |

The limit stays, since without it an app that polls every 3 s would be 3 s behind, where 0.4.0 kept it current.

**Left.** If more arrives between two polls than the app's socket holds, a poll can end before the rest comes. With 750 kB between polls, one run of two was 2.3 s behind, and so was one of two on 0.4.0.
