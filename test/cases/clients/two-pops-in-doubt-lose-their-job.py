"""Three sites in a row part one after the other. Each split takes the answer of a BRPOP, and both pops took the same job.

No worker has had it, so after the heal it must be in its list, or in ATOLL.POPPED. In the control, only the first pop is sent.
"""

from lib.case import CONTROL, conclude, need, sleep, within
from lib.up import Sites, radio, site


def pop_into_a_split(m, link, worker, watcher, sends=True):
    """The link stops carrying anything to the worker's site just before its pop."""
    m.fault("link", name=link, one_way=link[1])
    if sends:
        worker.send(["BRPOP", "jobs", 1])
        need(5, "the pop took nothing", lambda: watcher("LLEN", "jobs") == 0)
        return worker.reply()


def test():
    with Sites([site("a", 64, 48), site("b", 32, 16), site("c", 8, 4)], [radio("ab"), radio("bc")]) as m:
        at_a, at_b, first, second = m.client("a-0"), m.client("b-0"), m.client("b-1"), m.client("c-0")
        at_a.insist("LPUSH", "jobs", "job")
        for worker in first, second:
            need(5, "the job did not spread", lambda: worker("LLEN", "jobs") == 1)
        sleep(1)
        to_first = pop_into_a_split(m, "ab", first, at_a)
        m.agree("b-0", "b-1", "c-0", "c-1")
        second.insist("SET", "ready", 1)
        sleep(1)
        to_second = pop_into_a_split(m, "bc", second, at_b, sends=not CONTROL)
        m.agree("c-0", "c-1")
        need(0, f"a worker got the job: {to_first}, {to_second}", lambda: ["jobs", "job"] not in (to_first, to_second))
        m.fault("link", name="ab", one_way="none")
        m.fault("link", name="bc", one_way="none")
        m.agree()
        within(20, lambda: at_a("LLEN", "jobs") == 1)
        waiting, listed = at_a.insist("LRANGE", "jobs", 0, -1), at_a.insist("ATOLL.POPPED", "jobs")
        return not waiting and not listed, f"the workers got {to_first!r} and {to_second!r}; the list has {waiting}, and ATOLL.POPPED {listed}"


conclude(test)
