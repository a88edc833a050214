# Nodes that exchanged addresses never met again

**Found by** a model-run tester of 0.1.0. Three nodes restarted, each on another's address, as a DHCP server may arrange. They stayed apart, though each knew an address at which a member listened.

**Cause.** A probe names the node that it is for, and any other ignores it. Only seeds were probed with no name, and the founder has none.

**Fix.** Gateways, and so all lone nodes, also probe the absent nodes' addresses with no name, but for those that a member advertises.

**Test.** `TestNodesThatExchangeAddressesMeetAgain`. **Cost.** Up to four small packets a second from each gateway, while a node is absent.
