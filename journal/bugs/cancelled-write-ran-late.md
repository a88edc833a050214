# A cancelled or held-up write replaced its app's next

**Found by** a model-run tester of clients, in two cases.

| Case in `cases/` | How it showed |
|---|---|
| `sessions/cancelled-put-replaces-next` | With no fault, an app closed within 0.3 ms of a write, and saved another value on another connection. The first value stayed in 26 of 300 keys over HTTP, and in 11 of 300 in the Redis protocol. Over HTTP this came with [serving half-closed clients](http-half-close.md). |
| `sessions/delayed-write-replaces-later` | The app's network dropped packets for 4 s. The app timed out, closed, and saved a later value. TCP then delivered the first write, which ran. |

A held-up increment was also counted beside its resend (`count-once/resend-after-delayed-request`).

**Causes.** A close that came within 10 ms of its write was taken for a client that closes only its sending side. And after a loss the client's kernel sends the write alone. Its close follows only on an ack, which the node's kernel put off for 40 ms, so the write had started by then.

**Fix.** A write that comes together with its client's close is refused if another connection from that machine has been writing one of its keys since this one's last reply (`server/rivals.go`). Before a write that follows a silence, the node acks at once, and waits a round trip for a close. If such an increment runs and its reply meets a reset, it is remembered for a resend.

**Tests.** `TestAWriteThatComesWithItsClientsCloseStartsUnlessItsKeyWasWrittenMeanwhile`, `TestAWriteThatTheNetworkHeldUntilItsClientLeftDoesNotStart` and `TestAnIncrementThatCameWithItsClientsCloseIsKnownIfItsReplyIsNotRead`. `TestWhatADepartedClientLeftDoesNotStart` raced with its own close, and now waits for the first write to start.

**Cost.** A write after 0.2 s of silence waits 1 ms on the node's own machine, and about two round trips from elsewhere, up to 0.6 s. The Go client, whose writes have a ceiling, pays nothing. A client like `nc -N` gets `TRYAGAIN` while another on its machine sets the same key: 389 of 1,200 writes, with four such clients on one key. A node keeps up to 32,768 keys, in about 2 MiB.

**What failed.**
- The first fix asked the client, with a byte of TCP urgent data. A kernel whose program still reads hides that byte, and any other resets the connection. It passed all three cases. A model-run tester of the fix then put a proxy that uses `splice` in front, as Go's `io.Copy` does. That stops at the urgent mark for good, so 16 of 20 half-closing clients got no reply to a saved write (`commands-run/half-close-through-proxy-gets-no-reply`).
- The wait for a close was a blocking `ppoll`. When 5,000 quiet connections wrote at once, each held the node's thread in turn, and it lost its duty (`limits/quiet-clients-writing-together-stall-node`, by the same tester). It is now a sleep.
- The close was assumed to come with the held-up write. It does not.
- A wait of eight times the least round trip is 24 µs on loopback, and BBR paced the close by 50 µs.
- The kernel's time of the last data sent is no measure of silence: the node was sending its last reply again, since its ack had been lost too.

**Left.** The rule sees one node, and a connection only from when it is accepted. If the close is lost once more, or a proxy holds the write and stays connected, the node gets exactly the packets of an idle connection that writes. Only the app can help, short of refusing plain use: see [a write that a proxy held](proxy-held-write.md).
