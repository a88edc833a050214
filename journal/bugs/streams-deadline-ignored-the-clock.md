# A stream's deadline did not move with the others

**How it showed.** With all wall clocks 1,000 s ahead, an export and an import with `--clock wall` gave a string and a hash their hour back. A stream got 4,599 s. With the clocks behind, it got 2,600 s, and so would have expired early.

**Cause.** The spool keeps the rows of a stream's runs in memory, and weaves them in among the entries. It did that after it had moved the deadlines, and a batch takes its deadline from its first row.

**Fix.** It weaves first.

**Test.** `TestAStreamsDeadlineMovesWithTheOthers`, which failed before.
