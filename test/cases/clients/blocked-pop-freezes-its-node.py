"""A far cache's keeper dies with the answer to a BRPOP, and the cache itself then refuses the next try for a moment.

The worker must get its job, and the cache must go on serving. In the control, the keeper lives.
"""

from lib.case import CONTROL, conclude, need, within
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
        worker.sock.settimeout(20)
        try:
            reply = worker.reply()
        except TimeoutError:
            return True, f"the BRPOP was never answered, and its node says {m.ask('b-4', 'GET', 'ready')!r}"
        if isinstance(reply, str) and reply.startswith("UNCERTAIN"):  # if the cache was slow to find a keeper
            reply = worker.insist("BRPOP", "jobs", 15)
        serves = within(10, lambda: m.ask("b-4", "GET", "ready") == "1")
        return reply != ["jobs", "job"] or not serves, f"the worker got {reply!r}, and its node {'serves' if serves else 'refuses'}"


conclude(test)
