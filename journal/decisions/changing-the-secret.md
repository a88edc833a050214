# A later secret carries the mesh's name

**Problem.** Every file of a data folder, and every session token, held a hash of the secret. With a new secret a
node refused its own folder. Links used one secret too, so a node that changed first was alone.

**Where the mesh's name lives.**

| Option | Why not |
|---|---|
| Read it from the folder | A new or wiped node has no folder, yet must make the same tokens as the others. It also loses the check that a folder belongs to this mesh. |
| Learn it from peers | A node would have no name until its first link, and its first files are written before that. |
| A second setting on every machine | One more thing to copy, and to get wrong. |
| **Put it at the start of each later secret** | Chosen. No new state or format, and first secrets keep their names. The price: a later secret must come from `atoll new-secret`, or copy its start. |

**Two secrets on a link.** Accepting both but dialling with one needs three rounds of restarts, or leaves pairs that
can link in one direction only. Sending a probe for each secret doubles probes, and fills logs with refusals. A probe
had 16 bytes of padding, and a signature takes 12, so one probe now carries both, and two rounds do. Node names in
packets were keyed by the secret and had to stop being so, which changed the wire version.

**Measured.** The guide's steps on three network namespaces, with a client on each node incrementing a counter
through a rolling restart and both rounds: 5,221 increments acknowledged and 5,221 counted, no `TRYAGAIN` or
`UNCERTAIN`, and no answer later than 0.11 s. Clients were turned away only while their own node was down.

**A wrong guess.** `status --wait` first passed a node with a wiped disk, because it was serving as a cache. The next
restart could then have taken a copy away too early. It now also waits for the node's final role.
