"""Scripts that run one after another get the same number from math.random, thousands of times in a row.

Promise: scripts are Lua 5.1 with its math library, and work as in Redis (docs/commands.md).
Cause: a script's seed is the host's origin plus the record's number, and lua.random uses it as lrand48's state unmixed.
So the first draw moves by only 0.00009 from one write to the next.
--control judges each script's second draw instead of its first.
"""

from collections import Counter

from lib.byhand import World, judge
from lib.resp import Conn

PICK = "local team = math.random(3) redis.call('HINCRBY', KEYS[1], team, 1) return team"
CALLS = 300


def test(world: World, control: bool) -> tuple[bool, str]:
    conn = Conn(world.mesh("ab")[0].resp)
    script = "math.random() " * control + PICK
    picks = Counter(conn("EVAL", script, 1, "jobs") for _ in range(CALLS))
    shares = [picks[team] for team in (1, 2, 3)]
    return min(shares) < CALLS // 6, f"{CALLS} scripts each gave a job to one of three teams at random, which got {shares}"


judge(test)
