# Takes were refused while a restarted holder caught up

**How it showed.** In the audit, takes on other nodes got `TRYAGAIN` for 1.6 s, from 2 s after a keeper's polite restart.

**Cause.** A restarted holder's shares are locked until a settlement, and a take waits 0.9 s for that. The settlement waited twice for the holder to catch up: a node answered a roll call only once it had all that the host held, and the holder used the result only then. Each failed try also cost 0.5 s.

**Fix.** A settlement needs only what each node has beyond the host. So a node that still lags at the next call answers that part. The holder passes a settlement on at once, since a host checks that it has the records. While a take waits, both try again after 0.1 s.

**Lost on paper.** Answering `NOSHARE` after the wait, as while the holder is down. The audit would pass, and apps would be worse off.

**Test.** `TestATakeDoesNotWaitForARestartedHolderToCatchUp`. With little to catch up on, the first take came 0.44 s after the start in a trial of the same idea, and 0.82 s before.

**A second way.** A later audit had one take refused at once, just as the holder joined. The record fits a take that was let go because too little was in reach, and found the holder in view when it ran. It now keeps that first answer, `NOSHARE` (`TestATakeKeepsItsAnswerIfAShareComesInReachJustBeforeItRuns`).

**Left.** In a merge, a settlement still waits until the host has the other side's records, since those may have takes.
