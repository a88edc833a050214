# Messages that waited for a link crossed a split at its heal

**Found by** a model-run tester of the fix for [a subscriber that heard messages twice](subscriber-hears-a-message-twice.md). Release 0.4.0 has it too.

**How it showed.** A burst waited for a thin radio while a third site was cut off. At the heal that site heard all 60 messages. An app that had moved there could hear them twice.

**Cause.** A subscription skipped only messages of a lower epoch number, and two islands' numbers are in no order.

**Fix.** A node delivers and passes on a stamped message only if its present host stamped it, and in an epoch since the node last had another (`internal/island/pubsub/stamps.go`). One that overtakes its new host's opening waits for that; the first version dropped it.

**Rejected, by reasoning.** Accepting any epoch that the node has followed: the host's side can keep its epoch through a split. Sparing the last host's messages, for the same reason.

**Test.** `TestAMessageThatWaitsForALinkCrossesNoSplit` fails without the fix. The case is `watches/queued-messages-cross-a-split`.

**Cost.** Messages that are on their way when the host changes are now dropped, where they often arrived. `PUBLISH` has always allowed that loss. No bytes are added.

## The second fix

That rule still let a message reach a node that had no host in the split, and came back to the same one, perhaps in the same epoch. So epochs no longer decide. A node with subscribers asks the elected node for a stamp, and forgets it when that node leaves its island. It delivers only messages with a later stamp from the same node. That replaces the term and the wait for an opening, and spares the last host's messages at a handover. `TestAQueuedMessageMissesANodeThatHadNoHost` was the open test.

**Cost.** One question from each node with subscribers, for each new host. A message that the host has stamped before that question came is not delivered there. So one that overtakes a new host's opening is lost again, though `PUBLISH` has counted its receiver. That was [fixed later](message-was-lost-before-its-host-was-met.md).
