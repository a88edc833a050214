"""A far worker's node dies while the answer to its BRPOP is on its way. The host then restarts.

ATOLL.POPPED must list that job, and not the one that the worker had before. In the control, the worker gets both, and none is listed.
"""

from lib.case import CONTROL, conclude, need, within
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32, 16), site("b", 8, 4)], [radio("ab", rtt=600)]) as m:
        worker, producer = m.client("b-0"), m.client("a-2")
        worker.insist("SET", "ready", 1)
        producer.insist("LPUSH", "jobs", "first", "second")
        worker.insist("BRPOP", "jobs", 5)
        worker.send(["BRPOP", "jobs", 5])
        need(5, "the worker took nothing", lambda: producer("LLEN", "jobs") == 0, every=0.01)
        if not CONTROL:
            m.fault("kill", node="b-0")
            m.fault("kill", node="a-0")
            m.fault("start", node="a-0")

        def listed():
            reply = producer("ATOLL.POPPED", "jobs")
            return reply if isinstance(reply, Refusal) else [(node, item) for node, _, item in reply]

        owed = [] if CONTROL else [("b-0", "second")]
        return not within(20, lambda: listed() == owed), f"the jobs in doubt are {listed()}"


conclude(test)
