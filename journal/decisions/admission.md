# Admission at the app's node

**Problem.** A node took in every write, and left it to wait at its keeper or on a link. Past capacity each then cost packets and processor time, and was refused late or ended uncertain.
Testers found three forms of it. Five nodes on one core, at twice their capacity, gave 10,000 `UNCERTAIN` answers a second. A bulk writer made a small one on its node wait 12 to 24 s. An import of 2 s stopped other sites for 15 to 27 s.

**Choice.** Credit says how fast a keeper may send. Admission carries that back to the socket, where a write costs least to hold or refuse.

1. A keeper gives each node an *allowance*: the bytes that are on their way, and about 20 ms more (`order/allowance.go`). With no full link, it is what the island saves in two quiet answer times and 60 ms.
2. The node shares that among its heavy connections, and stops parsing one that has its share (`server/admission.go`). Light ones never wait.
3. A connection whose input keeps piling up *outruns* its share. Its excess is refused with no packet sent, and such connections work in *shifts* (`server/outrun.go`).
4. A crowd of light connections is refused once the keeper reports an overload. Those refusals wait 50 ms, so an app that retries at once comes at most 20 times a second.
5. The node tells the keeper which writes can *yield*: short pipelines, streams and large values. They stay below the rate that makes a queue (`credit/pacer.go`), and go in small requests.

Parts 1, 2 and 4 and a first form of 3 were built before a restart of the machine, and their figures were lost. "First form" below is that code, measured again.
