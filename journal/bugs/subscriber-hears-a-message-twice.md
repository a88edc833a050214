# A subscriber that changed nodes heard messages twice

**Found by** a model-run tester of the clients. Release 0.4.0 has it too.

**How it showed.** A Go client's node was killed. Its next was behind 1 Mbit/s, and had another subscriber of the channel. The app heard 108 of 200 messages twice.

**Cause.** The answer that confirms a subscription overtakes the messages that wait for the link. So the new subscription got messages from before it began.

**Fix.** The host already answers a question for each `PUBLISH` and each subscription, and now numbers those answers. A message carries its publisher's number, and a subscription skips the earlier ones. Across a change of host, it skips those of earlier epochs.

**Not chosen,** on paper. A marker behind the waiting messages would hold up the confirmation for as long as the link's queue. Clocks differ by more than a client takes to move.

**Tests.** `TestASubscriptionSkipsOnlyTheMessagesFromBeforeIt` and `TestANewSubscriptionGetsNoMessageFromBeforeIt` failed with the comparison turned off. The case is `clients/go-subscriber-hears-a-message-twice`.

**Cost.** From wire version 7, 10 to 14 more bytes in each message and answer on a link. Each delivery looks in one more map.

**Left.** A message that passes a node of 0.4.0 has no number. Nor has a subscription that was made while no host answered.
