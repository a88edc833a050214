# On a busy node, a held-up write replaced its app's next

**Found by** a model-run tester of clients (`test/cases/sessions/busy-node-lets-held-write-replace-later.py`).

**How it showed.** An app's network dropped out. It gave up on a write, and saved a later one. After 40,000 writes to other keys, TCP delivered the first with its close, and it ran.

**Cause.** [The node's memory of who wrote a key](cancelled-write-ran-late.md) has two generations of 16,384 keys. A key that had been dropped counted as one that nobody wrote.

**Fix.** A dropped key leaves its time in one of 65,536 slots, by its hash (`server/rivals.go`). A slot keeps its latest time, so it can only err towards a refusal.

**Test.** `TestARivalCountsHoweverManyKeysWereWrittenSince`.

**Cost.** 0.5 MiB on a busy node. A write that comes with its close can get `TRYAGAIN` for another key's time: by the arithmetic, about one in seven once 10,000 keys that were written in its silence have been dropped, and nearly always at 300,000.

**Option that lost,** on paper. One time for all dropped keys would refuse every such write on a busy node.
