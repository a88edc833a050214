# A renewed hash came back without a field

**Found by** a model-run tester of collections.

**How it showed.** The south renewed a hash. In the north it expired, one field was written again, and that expired too. After the merge the hash lacked that field, and no conflict listed it. Random histories then showed a plainer way: the north overwrites a field before the expiry, and starts a new hash after it.

**Cause.** The renewed head brought back only the records that it named. A row keeps just an island's last write, and the south had never heard of that one.

**Fix.** All that has expired on the other side since comes back too; see [the decision](../decisions/revival.md). If that side has deleted its next hash, the renewed one loses whole, and its fields are conflicts.

**Test.** `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`, and the case `types/expired-side-drops-a-renewed-field`.

**Cost.** It needs feature level 2. A head that has ever expired is 3 bytes longer.
