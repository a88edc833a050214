# A floor over a minute ahead was ignored, and a guessed clock made floors

**Found by** a model-run tester of merges (`test/cases/sessions/iflost-fails-past-a-minute.py`, `test/cases/sessions/restart-clock-lifts-session.py`).

**How it showed.** An island's clock was 5 minutes fast. A session lost a write's answer there, moved with both its tokens, and saved another value. The first won the merge. In the other case one node restarted with its wall clock 45 s fast, and a session's writes were timed 40 s late after one `UNCERTAIN`.

**Cause.** A node timed requests by its own guess of the mesh clock until it met a host. To limit the harm, floors over a minute ahead were dropped in silence, true ones too.

**Fix.** A node holds a write until a host has set its clock, and then times it from its arrival. So every floor comes from some island's real clock, and the limit is deleted.

**Tests.** `TestAFloorOutranksAnotherIslandsClock` and `TestANodesOwnGuessOfTheTimeGivesNoFloor`.

**Cost.** A session that brings a floor from a fast island is timed by that clock until the true time passes it, as that island's own writes are. A ceiling from `IFLOST` that was asked before the node had met a host is already over, so the next write gets one `TRYAGAIN`.

**Option that lost.** Refusing the session until its floor is reached would stop it for days.
