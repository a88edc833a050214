# A steady counter was doubted for twice as long on a busy node

**Seen.** `TestASteadyCounterIsNotRefusedForAsLongAsItHadCounted/at_once` failed in about 1 run in 12 on starved processors, with all 6 s of batches refused.

**Cause.** After a fault, equal increments match an abandoned pipeline for 4 s. If a batch was waiting unread at a judgement, the node took it for the rest of that pipeline, and began another 4 s.

**Fix.** A connection whose increments have matched one pipeline's end without a pause gets those 4 s once. The pipeline stays in doubt for other connections, and for this one after a pause.

**Price.** A real resend of equal increments is missed if it follows such a run on the same connection with no pause, and outlasts the 4 s. A quiet node missed that already.
