# A replayed "gone" ended a link

**Found by** a model-run tester of limits and guards (`test/cases/operating/replay-gone.py`).

**How it showed.** A relay with no secret sent junk under a handshake's index, and kept the signed "gone" that came back. Handed to the other node later, it ended the link.

**Cause.** A "gone" named only a session's index, and was believed at any time.

**Fix.** It now repeats the random [salt](link-keys.md) of the packet that it answers, and counts only while the link has a packet with that salt in flight.

**Test.** `TestAGoneThatAnswersNoPacketOfTheLinkEndsNothing`.

**Option that lost.** Staying silent for the index of a running handshake passes the case. But answers can be collected for indexes that are not in use yet, at over 1,000 a second.
