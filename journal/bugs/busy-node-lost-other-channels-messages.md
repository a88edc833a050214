# A busy node's subscribers lost confirmed messages

**Found by** a model-run tester of heavy use (`test/cases/stress/busy-node-loses-other-channels-messages.py`).

**How it showed.** Beside 500 subscribers of a busy channel, one of a quiet channel heard 125 of 200 messages, with no fault.

**Cause.** A node that is behind confirms nothing. Only its neighbour's own publishers waited for that. Messages from further off filled the neighbour's outbox, and were dropped.

**Fix.** A node takes no message that must go on to a peer which is behind, so the wait travels back to the publisher. A peer is behind if its outbox is crowded while its link has delivered most of what was sent. A full link still drops, since it would otherwise set every site's pace.

**Test.** `TestANodeThatIsBehindSlowsPublishersSeveralHopsAway`.

**Cost.** While one node is behind, other messages that share a link with its own wait too, and their publishers can get `TRYAGAIN`.
