"""A far cache's keeper dies with the answer to a BRPOP. New pops of that list on the cache must wait, and get no TRYAGAIN.

In the control, the keeper lives.
"""

from lib.case import CONTROL, conclude, need, now, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32, 16), site("b", 16, 8, 4, 1, 1)], [radio("ab", rtt=600)]) as m:
        need(30, "b-4 is no cache", lambda: m.info("b-4")["atoll_role"] == "cache" and m.settled())
        worker, producer = m.client("b-4"), m.client("a-2")
        worker.insist("SET", "ready", 1)
        producer.insist("LPUSH", "jobs", "job")
        worker.send(["BRPOP", "jobs", 15])
        need(5, "the worker took nothing", lambda: producer("LLEN", "jobs") == 0, every=0.01)
        if not CONTROL:
            m.fault("kill", node="b-0")
        others, end = [], now() + 4
        while now() < end:
            others.append(m.client("b-4"))
            others[-1].send(["BRPOP", "jobs", 1])
            sleep(0.1)
        replies = [other.reply() for other in others]
        refusals = [reply for reply in replies if isinstance(reply, Refusal) and reply.startswith("TRYAGAIN")]
        return bool(refusals), f"{len(refusals)} of {len(replies)} pops were refused {refusals[:1]}"


conclude(test)
