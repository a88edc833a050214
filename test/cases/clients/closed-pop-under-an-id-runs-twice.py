"""A far worker closes while its BRPOP under an ID is on its way, so the job goes back. It then sends the same ID again.

One job was pushed, so only one client may get it. In the control, the worker waits for its first reply.
"""

from lib.case import CONTROL, conclude, need, sleep
from lib.up import Sites, radio, site

POP = ["ATOLL.ONCE", "pop-1", "BRPOP", "jobs", 1]


def test():
    with Sites([site("a", 64, 32), site("b", 8, 4)], [radio("ab", rtt=600)]) as m:
        leaver, other = m.client("b-0"), m.client("a-1")
        leaver.insist("SET", "ready", 1)
        other.insist("LPUSH", "jobs", "job")
        leaver.send(POP)
        sleep(0.1)
        if CONTROL:
            leaver.reply()
        leaver.close()
        need(5, "the worker took nothing", lambda: other("LLEN", "jobs") == 0, every=0.01)
        need(5, "the job did not go back", lambda: CONTROL or other("LLEN", "jobs") == 1, every=0.01)
        taken = [m.client("b-1").insist(*POP), other.insist("BRPOP", "jobs", 1)]
        return taken != [["jobs", "job"], None], f"one job was pushed, and the resend and another worker got {taken}"


conclude(test)
