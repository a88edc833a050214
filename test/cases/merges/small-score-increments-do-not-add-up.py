"""ZINCRBY by 0.01 on one side of a split throws the other side's increments out of the score.

Promises: A66, A36. The manual excepts only ZINCRBY "with over 17 decimals", and these have two.
Trigger: one split. The north adds 0.01 to a score ten times, and the south adds 5. The merged
score is 0.1, not 5.1, and the south's count is a conflict. So it is for 1.1 less 1.05, and for
most scores that pass through a value below 0.1 on their way. HINCRBYFLOAT adds up.
Cause: rescore in internal/data/record/score.go gives the sixth sum as 0.060000000000000005, which has
18 decimals. CountTo in fraction.go refuses it, and edit in internal/island/order/derived.go logs a Set.
Fix: tally the sum rounded to 17 decimals, or give scores a wider fraction.
It showed in every run. The control adds 0.1 at once.
"""

from lib.islands import Islands
from lib.byhand import judge


def test(world, control):
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    mesh.arrange("n", "s")
    for amount in ["0.1"] if control else ["0.01"] * 10:
        north("ZINCRBY", "fuel", amount, "truck")
    south("ZINCRBY", "fuel", 5, "truck")
    mesh.heal()
    score, losers = south("ZSCORE", "fuel", "truck"), [c["value"] for c in south.conflicts("fuel")]
    return abs(float(score) - 5.1) > 1e-9, f"expected the score 5.1; got {score} and the conflicts {losers}"


judge(test)
