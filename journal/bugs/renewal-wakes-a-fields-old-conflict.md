# A renewal adds a field's old conflict to its count

**Found by** a model-run tester of [the fix that chooses which counts wake](expired-field-joined-a-new-count.md), with random histories of three splits.

**How it shows.** In one split a field of 100 expires in the south, which counts 5, while the north adds 3. That merges as 5, with 103 as a conflict. In a second split the north renews it, and the south lets it expire and counts 20. A string merges as 25, but a field or a score as 128. Release 0.4.0 gives 20, and lists the 5.

A count can also be left out. If both the 100 and the 5 expire in the first split, while the north renews the hash, it merges as 105. The second split then gives 120, with the 5 as a conflict.

**Cause.** From reading, and not traced: the loser is kept as a [dormant count](../decisions/dormant-counts.md), and a renewal wakes the first that comes back. Any other must be one that the renewing side had and had never seen expire.

**Fix.** With [lives](../decisions/lives-of-collections.md), the old conflict belongs to a life that nobody has renewed.

**Test.** `TestARenewalBringsBackOnlyTheCountThatItSaw` has both stories, and failed before. The case `expiry/renewal-wakes-a-fields-old-conflict` has the first.
