# A tunnel listed after 26 container bridges was never used

**Found by** a model-run tester. With the main path cut, each side elected a host beside a sound tunnel.

**Cause.** A node advertised its first 24 addresses, and a link tried the first 24. Neither said so.

**Fix.** A link tries every address that it is given; in a search, those that have never answered take turns. An advert holds 248. Past that the node warns, and keeps one address of each range before a second of any.

| Option | |
|---|---|
| No limit | A node of a container cluster can have thousands of service addresses, and every advert and link would carry them |
| Leave out bridges by their kind | A bridge may be the LAN, and `--advertise` has no kinds |
| Rotate the addresses | Adverts would flow in calm |
| **A wide limit, and the least alike past it** | Chosen. It needs no knowledge of interfaces, and the order of the list does not matter |

**Test.** `TestATunnelBehindManyOtherAddressesKeepsTheIslandWhole`, with 26, 200 and 3,000 addresses. All three failed before.

**Cost.** Probes are paced by the packet, so a node with many addresses is probed less often, in proportion.
