"""A job of just under 64 KiB is accepted and run, but is lost if it fails once.

Promise: docs/lists.md (a job queue needs no changes).
Steps: as Sidekiq does for a job that raises an error, pop it, add some fields, and put it in the retry set.
Expected: the retry set has the job.
Cause: an item and a member have the same limit. The control's job has 60 kB.
"""

from lib.byhand import World, judge


def test(world: World, control: bool) -> tuple[bool, str]:
    _, node = world.mesh("ab")
    node.ask("LPUSH", "queue:default", "x" * (60_000 if control else 65_500))
    reply = node.once("ZADD", "retry", 1, node.ask("BRPOP", "queue:default", 2)[1] + "e" * 200)
    return reply != 1, f"expected the retry set to take the job; got {reply!r}"


judge(test)
