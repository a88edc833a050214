# A write that a proxy held replaced its app's next

**Found by** a model-run tester of apps (`cases/app-proxy-held-write-replaces-later.py`). [An earlier entry](cancelled-write-ran-late.md) held that no fix was possible. Another such tester proposed one for a single node, which was built, and undone. **The bug is open.**

**How it showed.** A proxy held `SET beds 12` until the app had given up, and had saved 11 on a new connection. It then passed the write on, and no close. The key ended as 12, and 11 was in no history.

**Cause.** The node doubted a write only if its client had closed.

**The attempt.** A pool opens a connection only while it takes its others for busy or broken. So one that the node hears nothing on, while a new one from that machine is opened and changes a key, may have been given up. Its next blind `SET` or `DEL` of that key gets `TRYAGAIN`, which is true whether it was held or not.

**Why it was undone.** A third model-run tester ran plain use against it: six apps that start 1.3 s apart on one machine, and each set one key every 3 s. With no fault, 8 of 36 writes were refused, and redis-py at its defaults raised an error.
Behind a reverse proxy or NAT, all users are one machine. No rule that stops the held write can spare them, since the node gets the same packets in both runs, and in plain use the later write must win.
The rule also stopped little: only the first 16 KiB of a held pipeline (1,642 of 2,000 saved values were still replaced), and nothing if the app's next write went to another node, or over an older or closed connection.
An error in everyday use was judged worse than a part of a bug that needs a proxy to keep a close to itself. `cases/retry-second-app-gets-first-refused.py` guards against its return.

**Options that lost,** on paper.
- Any other connection as the rival would refuse every pool's idle connections.
- Keeping the displaced value as a conflict refuses nothing. But the answer stays wrong, and plain use would fill histories with no split.

**What an app can do.** `ATOLL.SESSION IFLOST` closes the whole bug, and the Go client uses it.
