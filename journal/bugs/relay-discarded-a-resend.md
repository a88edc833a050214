# A relay discarded writes that had already been sent again

**Seen.** `TestABriefMeetingBeforeARealSplitAnswersEveryNodesWrites`: one keeper saved nothing in a meeting of a second, and so waited 5.85 s.

**Cause.** The tree moved 20 ms into the meeting. The keeper heard of that 4 ms before its relay, and sent its writes again. The relay queued them for the old link, and then discarded that queue, since all keepers send again after a move. The keeper's next question was a second away.

**Fix.** If the host stays, the relay sends each keeper's last discarded bundle by the new route. The host orders it, or gives a receipt for those before it. That costs one bundle a keeper.
