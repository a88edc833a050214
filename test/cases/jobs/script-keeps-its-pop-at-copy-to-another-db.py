"""A script that pops a job and then fails at COPY ... DB 1 keeps its pop, so the job is gone. There is no fault here.

Promise (docs/commands.md): an error in a script "that Redis would not give undoes them all". Redis has a database 1, and SELECT 1 does undo.
Steps: a script sends LPOP, and then COPY to DB 1. With --control it sends SELECT 1.
Expected: the list keeps its job. Seen: "ERR DB index is out of range", and an empty list. bin/atoll-0.6.0 has the bug too.
Cause: only SELECT undoes a script with that error. The manual names no such exception.
"""

from lib.byhand import judge


def test(world, control):
    node, _ = world.mesh("ab")
    node.ask("SET", "text", "v")
    node.ask("RPUSH", "jobs", "job")
    command = "'SELECT', 1" if control else "'COPY', KEYS[2], KEYS[3], 'DB', 1"
    reply = node.once("EVAL", f"redis.call('LPOP', KEYS[1]) redis.call({command})", 3, "jobs", "text", "copy")
    left = node.ask("LLEN", "jobs")
    return left != 1, f"the script got {reply}, and left {left} jobs"


judge(test)
