# Beacons: one node speaks for its island

## The problem

Every new node needed the address of a member, even of one on the same table. And nodes whose addresses had all changed, as under a new router, knew only dead ones.

## Options

| Option | Verdict |
|---|---|
| mDNS | Not built. It puts a service's name and a host's name in clear text |
| A multicast group | Not built. It needs a join on each interface, and a join is itself a packet that names the program |
| Each node broadcasts every 2 s, and each hearer dials | Not built. By arithmetic, 400 nodes on one network would hear 80,000 beacons a second between them, and a newcomer would get 399 handshakes |
| Only nodes that are alone broadcast | Not built. Two newcomers that find each other first would stop looking |
| Broadcast, with suppression as in Trickle | Chosen |

A node that hears a beacon from its own view keeps quiet, and only the node that speaks dials. So there is one kind of packet, and no request that an outsider could have many nodes answer.
The beacon has the sender's boot number and not its name, so that all are of one size.

## Figures

400 finders on one modelled network, where a beacon takes 5 ms and a dial joins two islands at once (`TestFourHundredMeetAndThenFallSilent`):

| Case | Beacons | Dials |
|---|---|---|
| All start together | 403 | 399 |
| A minute with a node away | 30 | 0 |
| A minute with none away | 0 | 0 |
| One joins | 3 | 2 |

34 real processes on three cores, each in its own network namespace on one bridge, with only the secret. One run:

| Case | Until one node serves and sees all | Beacons |
|---|---|---|
| All start together | 2.6 s | 33 |
| 20 s with none away | | 0 |
| One joins | 0.6 s | 2 |
| 20 s with a node away | | 10 |
| All get addresses in another range | 3.1 s | 35 |

## Keeping tests off real networks

A flag that each test must remember would be forgotten. So the rule is in the product: a node uses only addresses that it both listens on and advertises, and loopback is never one. With no such address it opens no socket.
That also keeps the nodes of `atoll up` on their emulated links. The one test that listens on all addresses advertises loopback. Scripts for drills on real machines turn beacons off.

## A wrong first draft

The speaker dialled the last stranger that it had heard. All speak with one period, so their order repeats, and two nodes that cannot link could hide two that can for ever. That was seen by reading, before any run. It now draws one at random.
