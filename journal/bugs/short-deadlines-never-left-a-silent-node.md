# A Go client with short deadlines never left a silent node

**Found by** a model-run tester of clients. Case: `clients/go-deadlines-never-leave-silent-node`.

**How it showed.** Each call had 2.9 s, and the node was frozen. None of 10 calls was served in 30 s, beside two sound nodes.

**Cause.** Only a call judged its node, and a call that its context had stopped judged nothing. So no call saw 3 s of silence, or a refusal that followed a hold.

**Fix.** Such a call starts a probe: one read on a connection of its own, from which the session learns nothing. No answer moves the client on.
A refusal moves it to a node that serves that read, if there is one. One probe runs at a time, with a third of `ReplyTimeout` between two.

| Not chosen | Why |
|---|---|
| Move whenever a deadline passes | A slow call or a cancel says nothing about the node, and a move interrupts watches. |
| Add up the calls' silences | Rare calls with short deadlines would take minutes. A node that holds commands still answers each new connection. |
| Repeat the call's own command | Only a read can be repeated, and `ATOLL.SNAPSHOT` and `ATOLL.FORGET` count as reads. |

The client now moves about `ReplyTimeout` after the first deadline. The case loses 2 of about 230 calls; with deadlines of 100 ms it lost 16 of 270.

**What is left.** A node that serves reads, but holds each write past the app's deadline and then refuses it, is not left. I did not try to bring that about.

**Cost.** At most one more connection and read a second, while calls are being stopped, and only with several addresses.

**Tests.** `TestCallsWithShortDeadlinesLeaveANodeThatDoesNotServe` fails in all six forms without the fix. Its neighbour checks that a slow node is neither left nor crowded.
