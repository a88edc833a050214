"""A worker on a far cache closes while its BRPOP is on its way, so its node puts the job back.

Another worker takes it, and the cache's keeper dies with the answer to the putting back. There is no split,
so the job must not come again. In the control, the keeper lives.
"""

from lib.case import CONTROL, conclude, need, sleep
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 16, 8, 4, 1, 1)], [radio("ab", rtt=600)]) as m:
        need(30, "b-4 is no cache", lambda: m.info("b-4")["atoll_role"] == "cache" and m.settled())
        leaver, worker = m.client("b-4"), m.client("a-1")
        leaver.insist("SET", "ready", 1)
        worker.insist("LPUSH", "jobs", "job")
        leaver.send(["BRPOP", "jobs", 0])
        sleep(0.1)
        leaver.close()
        need(5, "the closed worker took nothing", lambda: worker("LLEN", "jobs") == 0, every=0.01)
        need(5, "the job did not go back", lambda: worker("LLEN", "jobs") == 1, every=0.01)
        if not CONTROL:
            m.fault("kill", node="b-0")
        worker.sock.settimeout(20)
        taken = [worker.insist("BRPOP", "jobs", 10) for _ in range(2)]
        return taken != [["jobs", "job"], None], f"one job was pushed, and the worker got {taken}"


conclude(test)
