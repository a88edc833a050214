# A dropped tail came back in three more ways

**Found by** a model-run tester of the core, with no split and never a second host. [The first fix](late-tail-undid-saved-writes.md) had left all three, and the README did not say so.

**How it showed.** As before: a lock was granted twice, and ten saved decrements were undone, when a lost standby returned.

| Case | Cause | Fix |
|---|---|---|
| `one-host/restart-brings-dropped-tail-back` | The island's list lived only in memory, so a restart of its other nodes forgot it | Each node saves the list in `meta` |
| `one-host/standby-returns-as-host-with-dropped-tail` | A node discarded only for another's call, and only leaders reported the list. The former standby made the call itself | Every member reports the list. A caller that learns from it of a tail in the reports calls again, and discards its own |
| `one-host/eight-crashes-bring-dropped-tail-back` | Entries were never retired, so eight newer ones pushed out the one that mattered | An entry names its standby, and goes when that has followed a later epoch on a working disk |

The first call has by then taken the standby's baton. An epoch that went on with that log began after a gap, and was sealed at its first write. So a baton after dropped records is given up.

**Test.** `TestWhatAHostDroppedIsNotTakenOverAtALaterCall` has a part for each. I saw it fail without the saving, without the second call, without the retiring and without the giving up of the baton.
My first script of many crashes passed without its fix, since it killed a node that was no longer the standby.

**Cost.** A second call, in such a return. Reports, `meta` (version 7 of its state) and the list's entries grow by some bytes.

**What is left.** The list has room for 16 standbys that are away at once. A tail that another island has heard of is kept, and so is one whose host and standby were both away when the island went on. Those merge as the other side of a split does.

The limit of 16 was [removed later](late-effects.md).
