# Nodes that had been off set the clock of a running mesh

**Found by** a model-run tester of merges (`test/cases/merges/wrong-clock-outweighs-running.py`). The lost message was a lead from reading.

**How it showed.** Five nodes had two power cuts while two others were off. The two came back 72 hours ahead, and the mesh took their clock. A write then beat one that was 5 s later.

**Cause.** A clock with fewer guesses passed for one that had run since the two parted. But each had been guessed.

A second fault: a node with the better clock told its host once, and took the host's clock at once. One lost message lost the right time.

**Fix.** A reading names the last 16 settings that it went on from. The forfeit for a guess now counts only between a clock and its descendant. Others go by true running time if that differs by over an hour, or else by the wall clocks' vote. A node keeps a better clock beside its host's, and offers it with each proof and election until it is taken.

**Tests.** `TestAClockIsNotTheBetterOneForHavingBeenOffThroughPowerCuts` and `TestABetterClockIsOfferedUntilTheHostHasTakenIt`. The case restarts only processes, so [the boot clock](clock-across-restarts.md) now carries it too. The first test has real power cuts.

**Cost.** Up to 48 bytes in a proof. Clocks that are over 16 guesses apart, or whose past is from an older release, are still compared in the old way.

**Options that lost.** Running time alone cannot tell an ancestor from a clock that was off for less. A vote in every case would let one large site with wrong clocks overrule a mesh that has run for weeks.
