# A node runs only with a secret that Atoll has drawn

**Problem.** Three fixes had narrowed the guessing of a chosen secret: an estimate of strength, a list of phrases, and drawn names for tokens. Packets still allowed it.

| Option | Verdict |
|---|---|
| A password-authenticated handshake | On paper. Beacons, probes and carried files have no exchange, so each would still test guesses. It also puts public-key work ahead of the first check of a packet |
| A slow hash | It raises the price of a guess, and a cache has 64 MiB |
| Also take any long hex or base64 text | A hash of a phrase looks the same |
| Take a chosen secret as the old one, in a rolling change | Probes are signed with both, and its holder gets in. This release links to no earlier one, so there is no rolling change to serve |
| **Refuse all but the forms that `init` and `new-secret` have printed** | Chosen |

**The way through.** `atoll new-secret` takes the chosen secret, and prints one with a random name and the mark of the old folders at its end. That mark is a hash of the chosen secret, so it stays off the network.

**A wrong guess.** I thought that the name mattered only to tokens. It also keys the short names of nodes in packets, and the seals of floors. So the folders' mark had to part from all of it.

**What went.** Drawn names on links, in `meta` and in carried files; the wait and the refusal of `ATOLL.SESSION` on a node with no name, with the Go client's handling of it; and the list of phrases.

**Costs.** A script that gives its own secret must take one from `atoll new-secret --new-mesh`. A mesh that was founded with a chosen secret needs one step in its upgrade, and takes earlier tokens and carried files only while the chosen secret is given as the old one. That makes no link. Someone who types 52 varied capitals in the form of a key still gets past the check.
