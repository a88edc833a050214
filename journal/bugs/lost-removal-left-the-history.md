# A member's lost removal left the history

**Found by** a model-run recorder of clients' requests.

**How it showed.** A removal that had lost was listed. Its collection then expired, or a third site deleted it, and no node listed it.

**Cause.** The tomb stayed in its row, so the store saw nothing dropped. With no rival left it was no loser. Even from the history it passed for the winner.

**Fix.** A removal that stops losing is an orphan, with the cause that is listed whatever its row holds.

**Test.** `TestALostRemovalStaysListedOnceItsWinnerHasGone`; the case `listed-removal-leaves-the-history`.
