"""A pop under an ID is put back, since its client has closed. Its repeat takes another job, and a split takes the answer.

The worker repeats the ID on the same node until it is answered. That must not pop on its own side too, so both jobs must reach
the worker or be in their list. In the control, the ID has had no earlier attempt.
"""

from lib.case import CONTROL, conclude, need, sleep, within
from lib.resp import Refusal
from lib.up import Sites, radio, site

POP = ["ATOLL.ONCE", "turn-1", "BRPOP", "jobs", 1]


def test():
    with Sites([site("a", 64, 32), site("b", 8, 4)], [radio("ab", rtt=200)]) as m:
        near, far, worker = m.client("a-1"), m.client("b-1"), m.client("b-0")
        far.insist("ATOLL.ONCE", "ready", "LPUSH", "jobs", "first")
        if not CONTROL:
            leaver = m.client("b-0")
            leaver.send(POP)
            sleep(0.05)
            leaver.close()
            need(5, "the first attempt took nothing", lambda: near("LLEN", "jobs") == 0, every=0.01)
        need(10, "its job did not go back", lambda: near("RPOP", "jobs") == "first")
        sleep(1)
        m.fault("link", name="ab", one_way="b")
        near.send(["LPUSH", "jobs", "near"])
        sleep(0.05)
        worker.send(POP)
        need(5, "the repeat took nothing", lambda: near.reply() == 1 and within(3, lambda: near("LLEN", "jobs") == 0))
        replies = [worker.reply()]
        m.agree("b-0", "b-1")
        far.insist("LPUSH", "jobs", "far")

        def is_answered():
            if isinstance(replies[-1], Refusal):
                replies.append(worker(*POP))
            return not isinstance(replies[-1], Refusal)

        within(4, is_answered)
        m.fault("link", name="ab", one_way="none")
        m.agree()
        need(20, "the pop got no answer", is_answered)

        def jobs():
            return sorted(near.insist("LRANGE", "jobs", 0, -1) + (replies[-1] or [])[1:])

        within(10, lambda: jobs() == ["far", "near"])
        return jobs() != ["far", "near"], f"the worker got {replies[-1]}; with the list, that makes {jobs()}; ATOLL.POPPED has {near('ATOLL.POPPED', 'jobs')}"


conclude(test)
