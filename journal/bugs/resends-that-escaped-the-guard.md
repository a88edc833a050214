# Three kinds of resend escaped the guard

**Found by** model-run reviewers of the code and of the journal. Each test failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With the boot ID hidden, a resend after a power cut counted twice | Two empty IDs compared as one boot, so the unsynced log passed for whole | With no ID, both the log and the synced peaks count | `TestAPowerCutIsAllowedForIfTheBootHasNoID` |
| After a power cut, another increment was refused in the resend's place | The digests of a group shared one count | Each digest is doubted as often as its group's peak | `TestNoOtherIncrementTakesAResendsPlaceAfterAPowerCut` |
| A resent `XREADGROUP` took the next entries, with no word of the first | Commands are marked one by one | A test runs every write twice, and requires the mark if that does more. It also found `XCLAIM`, `XAUTOCLAIM`, `SDIFFSTORE` and `ZDIFFSTORE` | `TestTheResendGuardCoversEveryWriteThatDoesMoreIfItRunsTwice` |

**Cost.** For 15 s after a power cut, more of new connections' first increments get `UNCERTAIN`: all of them, if the node had been counting on many keys and each is for a new key. With no boot ID, that follows a kill too. A connection that has had one such answer is served.

**Left, on purpose.** `XREADGROUP` with `BLOCK` is guarded only with `NOACK`. A waiting consumer is nearly always unanswered, so each would get an error at every fault. What it has missed stays pending.
