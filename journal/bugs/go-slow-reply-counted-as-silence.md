# The Go client could never read a slow reply

**Found by** a model-run tester of clients (`test/cases/clients/go-slow-reply-counts-as-silence.py`).

**How it showed.** Over 1 Mbit/s, each read of a hash of 500 kB was dropped after 3 s, though bytes kept coming.

**Cause.** `ReplyTimeout` was one deadline for the whole reply.

**Fix.** Each read of the socket renews it.

**Test.** `TestAReplyThatKeepsComingIsNoSilence`.

**Cost.** A deadline is set for each read of the socket. Not measured.
