# A session's uncertain write must not replace its next one

## The problem

A cache's keeper stalls. `SET k first` is UNCERTAIN and `SET k second` is OK. The keeper wakes, finds the first write in its socket with a relative deadline, and runs it. `second` is in no history. On real processes 0.1.0 did this in every case that I tried: one connection, a token, HTTP and the Go client.

It is one case of several. The first write can wait in any queue, be saved in another island with a later stamp, or never be answered, so that the session's token predates it.

## Options

| Option | Why not, or why |
|---|---|
| The next write carries a fence for the first one's name | It needs the name, which a session with no answer lacks. It does nothing for a merge. |
| An expiry alone | UNCERTAIN comes when a link drops, long before the expiry. The next write would have to wait for it. |
| The session's ID in each key's state | It changes the stored format, costs every key 10 bytes, and gives no total order in a merge. |
| A note for each moved session and key | A session cannot tell that it has moved: its lost write may have gone to a third node. So every write with a token would need a note, of about 107 bytes, from the budget of `ATOLL.ONCE`. |
| A ceiling on each write's stamp, and a floor above it after a doubt | Chosen. The key's own stamp is the fence, so it needs no log entry, outlasts a host and decides a merge. It assumes nothing about clocks. |

A floor needs the session to know of its doubt. Two additions cover a write with no answer.

- The Go client agrees on a ceiling ahead of its writes, with `ATOLL.SESSION IFLOST`. It then has the floor already. This is exact, even for a write that the network holds.
- Any other token has an ID. The host remembers each session's last arrival at each key for 5 s. A new host cannot know whose the last epoch's writes were, so it takes them for anyone's. A node that wakes refuses them for 300 ms. This cannot be exact: two writes that carry the same token differ only in real time.

## Wrong guesses

- I first set the ceiling at the deadline. A floor then lifted a write by up to 2.4 s, past the 2 s within which the checker lets the earlier write win. Three quarters of the deadline is 1.8 s.
- I first refused any write whose key had a stamp above its ceiling. One stamp from a clock that is far ahead would then close its key. A stamp that no retry could pass is now left out. That bound must come from the node's whole timeout: from the write's own remaining time, a real floor could look too far ahead.
- A node that woke dated its first writes to the start of the stall. The independent audit lost a saved write that way, in 5 of 8 runs: when both nodes were frozen, the *second* write was dated before the first. Such writes are now refused.
- I meant to add fields to the token. The Go client of 0.1.0 parses tokens strictly and would have failed on every reply. They travel as ranges under two origins that no log has.

## Numbers

All are from three shared cores.

| | Before | After |
|---|---|---|
| The host's time for a `SET`, 2 million keys, four runs | 1.37 to 1.51 µs | 1.45 to 1.62 µs; with a token 1.83 to 1.92 µs |
| Bytes in the feed for it | 68 | 68; with a token 69 |
| Bytes on its way to the host | | 10 more; with a token 18 |

I ran storms with a throwaway check for a read of an uncertain value after the session's next saved write. "Off" is the same code with no turns.

| | Off | On |
|---|---|---|
| 500 storms: such reads | 0 | 0 |
| Saved writes that waited over 1 s | 9,604 | 9,094 |
| Each storm's longest wait: median, greatest | 2.76 s, 33.1 s | 2.84 s, 35.7 s |
| 300 strict storms: such reads | 2 | 0 |
| Saved writes that waited over 1 s | 8,540 | 8,230 |
| Each storm's longest wait: median, greatest | 4.26 s, 29.4 s | 3.72 s, 38.3 s |
| Refusals | 67,136 | 66,302, of which 1,631 came from the host as late and 5,332 from a woken node |

Storms seldom show the fault, since their keys are soon written again. The scripts are the real test.
