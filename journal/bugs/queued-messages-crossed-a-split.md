# Messages that waited for a link crossed a split at its heal

**Found by** a model-run tester of the fix for [a subscriber that heard messages twice](subscriber-hears-a-message-twice.md). Release 0.4.0 has it too.

**How it showed.** A burst waited for a thin radio while a third site was cut off. At the heal that site heard all 60 messages. An app that had moved there could hear them twice.

**Cause.** A subscription skipped only messages of a lower epoch number, and two islands' numbers are in no order.

**Fix.** A node delivers and passes on a stamped message only if its present host stamped it, and in an epoch since the node last had another (`internal/island/pubsub/stamps.go`). One that overtakes its new host's opening waits for that; the first version dropped it.

**Rejected, by reasoning.** Accepting any epoch that the node has followed: the host's side can keep its epoch through a split. Sparing the last host's messages, for the same reason.

**Test.** `TestAMessageThatWaitsForALinkCrossesNoSplit` fails without the fix. The case is `watches/queued-messages-cross-a-split`.

**Cost.** Messages that are on their way when the host changes are now dropped, where they often arrived. `PUBLISH` has always allowed that loss. No bytes are added.

**Left.** A message that has passed a node of 0.4.0 has no stamp, and a node that had no host in the split keeps its term. `TestOpenAQueuedMessageCrossesASplitWithNoStampOrNoOtherHost` shows both.
