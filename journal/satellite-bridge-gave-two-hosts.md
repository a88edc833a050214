# A break that a satellite bridges between two small nodes gives a second host

**Found by** a model-run tester of elections (`cases/leader-satellite-bridge-two-hosts.py`). **It is open, and no fix was tried.**

**How it showed.** The radio between two sites failed, while a path of 600 ms between their lowest-ranked nodes worked throughout. Each run gave two hosts, 8 to 10 locks granted twice, and reads 6 s old.
At 300 ms it was 1 break in 7. At 200 ms, or with the dish at the sites' best nodes, it held.

**Likely cause,** from the timing and not traced. The side opens at `searchLimit`, 4.3 s, though a join is under way. Low-ranked nodes meet only by the sweep, are put off in favour of gateways, and then need a handshake and greetings.

**Leads.** Put off no answer while this side has no host, or let contact with a stranger prolong the wait on any path.
