# An earlier DESTROY or DELCONSUMER silently beat later writes

**Found by** a model-run tester of collections.

**How it showed.** The north destroyed a group, and the south later made it anew. After the merge it was gone. An entry that the south had claimed was pending for nobody, since the north had removed its old consumer. No conflict was listed.

**Cause.** In a stream any delete of a row beat any value. That suits `XACK` and `XDEL`, but these rows are written again.

**Fix.** A group's own row goes to the later `CREATE`, `SETID` or `DESTROY`, and a loser to or of a `DESTROY` is listed. Its other rows are ended and not deleted, which beats nothing. See [the decision](../decisions/groups-in-a-merge.md).

**Test.** `TestGroupsMergeByTheOrderOfTheirCommands`, in all six orders of three sites, and the case `types/earlier-delete-beats-later-group-writes`.

**Cost.** It needs feature level 2. A claim writes one more row.
