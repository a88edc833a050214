# A message was lost if its host had stamped it before the subscriber's node met that host

**How it showed.** After a change of host, `PUBLISH` counted a subscriber that never got the message. Release 0.5.0 delivered it.

**Cause.** To keep [queued messages from crossing a split](queued-messages-crossed-a-split.md), a node delivered only those stamped after its own first answer from their host. That says when it asked, and not when it joined.

**Fix.** The host notes its count of answers as each node joins its island, and each answer gives the asker that count. A message that comes before the answer waits for it, for up to 2 s, and holds back only its own publisher's later ones (`island/pubsub/meetings.go`).

**Lost on paper.** A mesh time in the stamp: two islands' clocks can differ until the opening. A hash of the host's members: views differ just when a host has died.

**Tests.** `TestAMessageThatOvertakesANewHostsOpeningIsDelivered`, which was the open test, and `TestAMessageWaitsBehindOneOfAHostThatItsNodeHasYetToMeet`.

**Cost.** A byte or two in each answer, and a sorted list of the members at the host for each change of its view.
