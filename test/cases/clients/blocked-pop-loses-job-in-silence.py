"""Two far workers send a BRPOP as a split takes the answers. The host restarts before the heal.

Each job must be in its list afterwards. The busy worker must be told of the doubt, and the idle one must get no error.
In the control, the host keeps running.
"""

from lib.case import CONTROL, conclude, need, sleep, within
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32, 16), site("b", 8, 4)], [radio("ab")]) as m:
        busy, idle, producer = m.client("b-0"), m.client("b-0"), m.client("a-2")
        busy.insist("SET", "ready", 1)
        idle.insist("BRPOP", "rare", 0.1)
        host = m.status("a-2")["host"]
        m.fault("link", name="ab", one_way="b")
        producer.send(["LPUSH", "jobs", "job"], ["LPUSH", "rare", "job"])
        sleep(0.2)
        busy.send(["BRPOP", "jobs", 4])
        idle.send(["BRPOP", "rare", 4])
        pushed = [producer.reply(), producer.reply()]
        need(5, f"the busy worker took nothing, and the pushes gave {pushed}", lambda: pushed == [1, 1] and producer("LLEN", "jobs") == 0)
        to_busy, to_idle = busy.reply(), idle.reply()
        if not CONTROL:
            m.fault("kill", node=host)
            m.fault("start", node=host)
        m.fault("link", name="ab", one_way="none")
        m.agree()
        is_told = isinstance(to_busy, Refusal) and to_busy.startswith("UNCERTAIN")
        owed = ["rare", "jobs"]
        are_there = within(20, lambda: all(producer("LLEN", key) == 1 for key in owed))
        line = f"the busy worker got {to_busy!r} and the idle one {to_idle!r}; the jobs of {owed} are {'there' if are_there else 'not all there'}"
        return not are_there or not is_told or to_idle is not None, line


conclude(test)
