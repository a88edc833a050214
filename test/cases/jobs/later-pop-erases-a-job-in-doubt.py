"""A job that a blocked pop has taken, and that has reached no client, is in its list or in ATOLL.POPPED (docs/lists.md).

A far worker sends a BRPOP under an ID, and a split takes the answer. It gets UNCERTAIN, and ends, as most workers do.
Another client of that node then pops from another list. After the heal the job must be in one of the two places.
In the control there is no second client.
"""

from lib.case import CONTROL, conclude, need, sleep, within
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 4)], [radio("ab")]) as m:
        worker, producer = m.client("b-0"), m.client("a-1")
        worker.insist("SET", "ready", 1)
        m.fault("link", name="ab", one_way="b")
        producer.send(["LPUSH", "jobs", "job"])
        sleep(0.2)
        worker.send(["ATOLL.ONCE", "pop-1", "BRPOP", "jobs", 4])
        need(5, "no push", lambda: producer.reply() == 1)
        need(5, "the worker took nothing", lambda: producer("LLEN", "jobs") == 0)
        told = worker.reply()
        need(0, f"the worker got {told}", lambda: str(told).startswith("UNCERTAIN"))
        worker.close()
        m.agree("b-0", "b-1")
        if not CONTROL:
            other = m.client("b-0")
            other.insist("LPUSH", "mail", "letter")
            other.insist("BRPOP", "mail", 4)
        m.fault("link", name="ab", one_way="none")
        m.agree()
        sleep(8)
        app = m.client("a-1")

        def found():
            return (app.insist("LRANGE", "jobs", 0, -1), app.insist("ATOLL.POPPED", "jobs"))

        is_there = within(10, lambda: any(found()))
        return not is_there, f"after the heal, the list and ATOLL.POPPED have {found()}"


conclude(test)
