# A late increment under an ID crashed the host

**How it showed.** In a recorded run with splits, a host stopped with an index out of range. No release had this.

**Cause.** A step that is out of turn gives an empty result, which reads as applied, and leaves no entry. The ID's note then looked for the increment's sibling by its dot. Before lives it took the winner, so the mistake did no harm, since the request is taken back.

**Fix.** A late request counts nothing.

**Test.** `TestAnIncrementUnderAnIDCanBeOutOfTurn`, which had the same panic.
