# The bed board took two beds for one click, and called an old count live

**Found by** a model-run tester of clients, with Chromium behind a relay (`test/cases/watches/bedboard-lost-link.py`).

**Causes.** A browser resends a request whose connection closes, and the board gave each its own ID. And a silent link looked like a quiet board.

**Fix.** The page names each click, and the board counts it with `ATOLL.ONCE`. The board sends an event each second. After 5 s without one, the page greys its counts and connects again.

**Test.** `TestAResentClickTakesOneBedAndAQuietBoardBeats`. The page's timer has only the case.

**Left.** The HTTP port's own heartbeat is still a comment, which scripts cannot see. A new kind of event could break a reader that takes every event for a value, so the manual says how a page notices a lost link.
