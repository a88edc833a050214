# A blocked pop froze its node

**Seen.** A cache 600 ms from the host lost its keeper during a `BRPOP`. The pop was never answered, one core spun, and the other nodes lost the cache for as long as it was watched, 40 s. `test/cases/clients/blocked-pop-freezes-its-node.py` repeats that.

**Cause.** After the doubt, the node itself refused the next try, as it does a write that would have no time left once its key's floor has passed. A refused command holds nothing back, so the connection counted it as started. The pop then went on waiting, and its next try could never start. Any refusal of a later try by the node itself would do this. The random runs had a short link, and never met one.

**Fix.** A pop that is in line holds the front of its connection, refused or not. Such a refusal also clears the reasons for trying again at once, which only a try that started had cleared.
