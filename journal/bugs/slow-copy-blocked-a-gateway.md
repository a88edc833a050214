# One slow copy through a small gateway held up every other merge

**Found by** a model-run tester of small nodes (`test/cases/limits/slow-copy-blocks-other-merges`). It came from [the window](gateway-held-a-whole-parcel.md).

**How it showed.** While an outpost copied the store at 1 Mbit/s, two keys of another site did not cross the gateway in 45 s.

**Cause.** A node had one transfer from each peer, and the window kept that one open at the slowest taker's pace. The gateway also asked for nothing while it had let go of part of any parcel.

**Fix.** A transfer has a lane, and a relay opens another once a parcel waits for its takers. It can hold several windows of one parcel, so the second rule is gone.
A taker that falls half a window behind another asks again, and resumes in a lane of its own.

**Test.** `TestASlowTakerHoldsUpNoOtherAtASmallRelay`, in five shapes.

**Cost.** A byte in each message of a transfer, and 32 chunks of a relay's memory for each further lane. Takers at different places each draw the parcel from the source.

**On the way.** With lanes alone the case still failed. A node offers what is on its way to it, so the gateway asked the outpost for the very copy that it was sending there. It now leaves that out when it picks a source.
