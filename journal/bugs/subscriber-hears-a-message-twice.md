# A subscriber that changes nodes hears messages twice (open)

**Found by** a model-run tester of the clients. Release 0.4.0 has it too.

**How it shows.** A Go client's node is killed. Its next is behind 1 Mbit/s, and has another subscriber of the channel. The app hears 108 of 200 messages twice. One repeat was also seen with no thin link, and was not traced.

**Cause,** by reading. The question that confirms a subscription overtakes the messages that wait for the link. So the new subscription gets messages from before it began. A marker that is sent behind those messages might close it, and has not been tried.

**Test.** The open case `clients/go-subscriber-hears-a-message-twice`.
