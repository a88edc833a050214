# A closed client's write was left out, and nothing said so

**How it showed.** A client closed before its reply, and another write of the key got ahead or had come while it rested. Its `SET`, field or whole `MSET` was in no key, history, count or log. So was a lone `INCR` behind a script or a `GETSET`, though it could undo neither. A transaction that was put before another write also lost its `PUBLISH`, and the host's refusal of one transfer took its whole pipeline.

**Cause.** The guards left ops out of the request, and the refusal went to a client that had gone.

**Fix.** [Values go to the history, and every such command is counted and logged](../decisions/closing-changes-nothing.md). The increment runs, the message is sent, and a closed client's transfer has a request of its own.

**Tests.** `commands-run/closed-write-is-dropped-in-silence`, `TestWhatAClosedClientsCommandLeavesOutIsCountedAndKept` and `TestWhatTheHostLeavesOutIsCountedAndKept`.
