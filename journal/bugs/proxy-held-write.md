# A write that a proxy held replaced its app's next

**Found by** a model-run tester of apps (`test/cases/sessions/proxy-held-write-replaces-later.py`). [An earlier entry](cancelled-write-ran-late.md) held that no fix was possible. Another such tester proposed one for a single node, which was built, and undone. **The bug is open.**

**How it showed.** A proxy held `SET beds 12` until the app had given up, and had saved 11 on a new connection. It then passed the write on, and no close. The key ended as 12, and 11 was in no history.

**Cause.** The node doubted a write only if its client had closed.

**The attempt.** A pool opens a connection only while it takes its others for busy or broken. So one that the node hears nothing on, while a new one from that machine is opened and changes a key, may have been given up. Its next blind `SET` or `DEL` of that key gets `TRYAGAIN`, which is true whether it was held or not.

**Why it was undone.** A third model-run tester ran plain use against it: six apps that start 1.3 s apart on one machine, and each set one key every 3 s. With no fault, 8 of 36 writes were refused, and redis-py at its defaults raised an error.
Behind a reverse proxy or NAT, all users are one machine. No rule that stops the held write can spare them, since the node gets the same packets in both runs, and in plain use the later write must win.
The rule also stopped little: only the first 16 KiB of a held pipeline (1,642 of 2,000 saved values were still replaced), and nothing if the app's next write went to another node, or over an older or closed connection.
An error in everyday use was judged worse than a part of a bug that needs a proxy to keep a close to itself. `test/cases/commands-run/second-app-gets-first-refused.py` guards against its return.

**Options that lost,** on paper.
- Any other connection as the rival would refuse every pool's idle connections.
- Keeping the displaced value as a conflict refuses nothing. But the answer stays wrong, and plain use would fill histories with no split.

**The two runs that no node can tell apart.** Connection A is open to a node, and has used no token. Connection B is from the same address, to that node or another, and has none either.

| Time | What the nodes get | Run 1: one app behind a proxy | Run 2: two apps, no fault |
|---|---|---|---|
| 0 s | Nothing on A, whose peer acks all that it is sent | The app sends `SET k 12`, and the proxy holds it | The first app is idle |
| 3 s | `SET k 11` on B, answered `OK` | The app has closed its connection to the proxy, which keeps A open | The second app writes |
| 4 s | `SET k 12` on A, which stays open and takes the reply | The proxy passes it on | The first app writes |
| 6 s | `GET k` | Must give 11 | Must give 12, and the write must not be refused |

A proxy ends TCP, so A's segments, timestamps and acks are made at 4 s in both runs. The command carries no time or ID. The runs differ only between the app and the proxy, so a mesh answers both alike, and one answer is wrong.
The three open cases are this pair: with B on the same node, with B on another (`sessions/proxy-held-write-replaces-other-nodes`), and with 2,000 keys (`sessions/held-long-pipeline-undoes-next`), whose run 2 is two jobs that load the same keys in turn.
To refute this, name something that a node can observe and that differs between the runs. Asking A's peer does not: a stock client answers no question, and the proxy takes any bytes. If the proxy passes the close on with the write, the runs do differ, and [one node's rule](cancelled-write-ran-late.md) uses that.

**The loss cannot be mended apart from the answer.** Add `ATOLL.CONFLICTS k` at 6 s to both runs. Once 12 has run, run 1 needs 11 in the list, or a saved value is gone. Run 2 needs an empty list, since [a write replaces all that its island has seen](../../docs/merging.md), and an app that restores each conflict would put 11 back. Refusing the write suits run 1 and fails run 2, as the attempt showed. So each of the three things that a node can do breaks a promise in one run, and only run 1 needs a fault.

**What an app can do.** `ATOLL.SESSION IFLOST` closes the whole bug, and the Go client uses it.

**A close that is only late is the same bug.** A node waits 1 ms for a close behind such a write (`farewellPoll`). With the close 5 ms late, 20 of 20 saved fields were in no history, on 0.5.0 and on 0.6.0. A longer wait would only move that limit, and slow two apps that take turns at a key. So `sessions/proxy-brief-hold-loses-next`, which sends the two in separate calls, fails if its own process is held up between them. See [the last storms](../decisions/the-last-storms.md).
