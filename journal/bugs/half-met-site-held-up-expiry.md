# A site that was linked but never joined held up expiry and corrections

**Found by** a model-run tester of [the fix for corrections](correction-rested-on-a-passing-state.md), which caused it (`types/half-met-site-holds-up-expiry`).

**How it showed.** Two healthy sites merged, while a third's link passed only its smallest packets. For all of the 30 s watched, a resent increment stayed doubled, and an expired key that both had written got `STALE`.

**Cause.** A host waited for the rest of an island's log for as long as that island had a link, even if none of its records had come.

**Fix.** A link only lengthens the wait, to 6 s from the last record that no opening names. With no such record there is no passing state to wait out.

**Test.** `TestALinkAloneKeepsNoMeetingGoing`.

**Cost.** If such a link brings part of a log and then stalls for 6 s, the host acts on that part, as it does after a split.
