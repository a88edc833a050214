# A half-closed client was refused for being asked whether it still reads

**How it showed.** `nc -N` got `TRYAGAIN` for a `GETSET` whose key its machine had just written. After a rest, so did a script that only read such a key.

**Cause.** Only a byte that is sent tells a closed client from one that has closed its sending side. If the reply's first byte is not known, the node sends the `-` of an error, and must then refuse.

**Fix.** For a client of its own machine the node asks the kernel whether a process still holds the other end. It then sends no byte.

**Test.** `TestAHalfClosedClientOfTheNodesMachineIsNotRefusedForBeingAsked` failed before.

**Left.** The other refusals are [pair 9](../decisions/runs-that-look-the-same-clients.md#9-a-client-that-closes-its-sending-side), but for one. A script from another machine is still refused after a rest, for a key that it only reads.

| For that script | Why not |
|---|---|
| Ask nothing, and refuse it only if it writes that key | A client that has really gone would lose such a script, which runs today. |
| Ask nothing, and run it last | A script that a proxy has held would undo a confirmed write. |
| Try it with the key shielded, and ask only if the host refuses it | That suits both, but its connection and its keys must keep their places for a round trip more. Not built. |
