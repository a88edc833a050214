# Retiring a keeper stranded its shares

**Found by** a model-run tester of the operator's tools (`restore/retired-keeper-strands-its-stock`).

**How it showed.** Each step of the manual succeeded, and then every take got `NOSHARE`.

**Cause.** Only `ATOLL.RECLAIM` moved a share, one key at a time.

**Fix.** A node's tenure now says whether it was forgotten after it had handed over. Once such a node is written off, and all others have answered a roll call, the host takes from its shares with no grant. The first take moves the rest to a keeper of that site.

A keeper that was lost still needs `ATOLL.RECLAIM`. Two sides of a split can write each other off, and both would then take the same units.

**Test.** `TestTheSharesOfAKeeperPassOnIfItWasRetiredAndNotIfItWasLost`.

**Cost.** That first take waits for a roll call, and needs every known node.
