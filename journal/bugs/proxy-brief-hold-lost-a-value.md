# A write that a proxy held for 50 ms lost its app's next

**Found by** a model-run tester, and left open in 0.4.0; see [the earlier entry](abandoned-write-came-last.md). A model-run reviewer of weakened promises listed it as a regression.

**How it showed.** A proxy held `SET k old` and the app's close. The app saved `new` on another connection. The proxy passed both on, and `new` was in no history, 10 times of 10.

**Cause.** The node gets the same packets from a script that connects, waits 50 ms, writes, closes its side and reads. That write must come last, and must not be refused.

**Fix.** The write runs, and the host keeps what it replaces as a conflict if the app can have saved that meanwhile (`api/server/proxied.go`). That holds for members, whole collections, and values saved through another node. It needs feature level 2, since the request carries a new field.

**Tests.** `TestWhichWritesKeepWhatTheyReplace` and `TestAWriteThatAProxyMayHaveHeldKeepsWhatItReplaces`. The new case `sessions/proxy-brief-hold-loses-next` lost 36 values of 36 before the fix, and none after it. In its control, 300 scripts in a row get no refusal and leave no conflict.

**Cost.** Such a script, or a client that writes and closes, can leave a conflict with no fault. It takes another writer of the same key during its silence, or one from its address in the 2.4 s before it connected. A write that follows 10 ms of silence waits about 1 ms for a close, if its machine has written the key meanwhile.

**The wrong answer.** The key still had the older value, so `sessions/proxy-brief-hold-replaces-next` failed. No order is right for both senders, but `TRYAGAIN` is true for both. A node already gave it after a silence of 0.2 s. It now does from 10 ms on, if a connection of that machine which is still open has set or deleted the key during the silence. `TestAWriteThatAProxyHeldBrieflyDoesNotReplaceItsAppsNext` failed without that. The cost is that refusal for a script that waits, half-closes, and shares its key in those milliseconds. After any other rival, the write still runs and keeps what it replaces.

The three cases in which a proxy keeps the close to itself are as they were. Their packets are [those of a pool's idle connection](proxy-held-write.md). Keeping conflicts there would list one whenever two apps take turns at a key, for good, against the rule that a write replaces what its island has seen.
