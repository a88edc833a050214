# A write that a proxy held replaced its app's next

**Found by** a model-run tester of apps (`cases/app-proxy-held-write-replaces-later.py`). [An earlier entry](cancelled-write-ran-late.md) held that no fix was possible, and another such tester refuted that.

**How it showed.** A proxy held `SET beds 12` until the app had given up, and had saved 11 on a new connection. It then passed the write on, and no close. The key ended as 12, and 11 was in no history.

**Cause.** The node doubted a write only if its client had closed.

**Fix.** A pool opens a connection only while it takes its others for busy or broken. So one that the node hears nothing on, while a new one from that machine is opened and changes a key, may have been given up. Its next blind `SET` or `DEL` of that key gets `TRYAGAIN`, which is true whether it was held or not (`server/rivals.go`). The rule covers HTTP too.

**Test.** `TestAWriteAfterASilenceDoesNotUndoWhatItsConnectionsReplacementSaved`.

**Cost.** The packets are those of an idle app beside a second one that has just started and written the same key. That app gets one `TRYAGAIN`, at most once in 2 minutes for each connection. No rule that stops the held write can spare it. These are spared: a write with a condition or a token, an increment, one that follows a read, a tool that wrote and left, and a rival that changed nothing, such as a lock's loser. The table of rivals grows from about 2 to 4 MiB at most.

**Options that lost,** on paper.
- Any other connection as the rival would refuse every pool's idle connections.
- Keeping the displaced value as a conflict refuses nothing. But the answer stays wrong, and plain use would fill histories with no split.

**Left.** A next write that goes to another node (`cases/app-proxy-held-write-replaces-other-nodes.py`), over an older connection, or over one that has closed again. A held write that comes while the next is still in flight, or behind a read that is answered first.
