"""Workers on every node take jobs with BRPOP for a minute, while nodes are killed in pairs and paused, and a link fails one way.

Each saved job must reach a worker, or be in its list or in ATOLL.POPPED, where only a node that has died may leave one, and only
if its worker was told of a doubt. Node b-3 never dies. Without --splits, none may come twice.

Usage: python3 FILE ATOLL_BINARY SEED [--splits]
"""

import random
import sys
import threading
from collections import Counter

from lib.case import conclude, now, sleep, within
from lib.resp import Refusal
from lib.up import Sites, radio, site

SPLITS = "--splits" in sys.argv


class Apps:
    def __init__(self, mesh):
        self.mesh, self.saved, self.got, self.doubts = mesh, set(), [], []
        self.producing = self.working = True

    def keep(self, node, goes_on, step):
        while goes_on():
            try:
                client = self.mesh.client(node)
                client.sock.settimeout(30)
            except OSError:
                sleep(0.2)
                continue
            try:
                while goes_on():
                    step(client)
            except OSError:
                self.doubts.append((node, "closed"))

    def produce(self, node):
        jobs = (f"{node}:{n}" for n in range(10**9))

        def push(client):
            some = [next(jobs) for _ in range(6)]
            if isinstance(client("LPUSH", "jobs", *some), int):
                self.saved.update(some)
            sleep(0.005)

        self.keep(node, lambda: self.producing, push)

    def work(self, node):
        def pop(client):
            reply = client("BRPOP", "rare", "jobs", 1)
            if isinstance(reply, Refusal):
                self.doubts += [(node, "UNCERTAIN")] * reply.startswith("UNCERTAIN")
                sleep(0.1)
            elif reply:
                self.got.append(reply[1])

        self.keep(node, lambda: self.working, pop)


def storm(m, draw):
    end = now() + 60
    while now() < end:
        sleep(draw.uniform(3, 5))
        first, second = draw.choice(["b-0", "b-1", "b-4"]), draw.choice(["a-0", "a-1"])
        if SPLITS and draw.random() < 0.5:
            m.fault("link", name="ab", one_way="b")
            sleep(4)
        elif draw.random() < 0.25:
            m.fault("pause", node=first, **{"for": "1500ms"})
            sleep(2)
        m.fault("kill", node=first)
        sleep(draw.uniform(0.1, 1.2))
        m.fault("kill", node=second)
        sleep(1)
        m.fault("start", node=first)
        m.fault("start", node=second)
        m.fault("link", name="ab", one_way="none")
        m.agree()


def test():
    with Sites([site("a", 64, 32, 16), site("b", 8, 8, 4, 1, 1)], [radio("ab", rtt=100)]) as m:
        apps = Apps(m)
        threads = [threading.Thread(target=apps.produce, args=[node], daemon=True) for node in ("a-2", "b-2")]
        threads += [threading.Thread(target=apps.work, args=[node], daemon=True) for node in ["b-0", "b-1", "b-3", "b-4"] * 3]
        for thread in threads:
            thread.start()
        storm(m, random.Random(int(sys.argv[2])))
        apps.producing, reader = False, m.client("a-2")
        sleep(15)
        within(60, lambda: reader("LLEN", "jobs") == 0)
        apps.working = False
        for thread in threads:
            thread.join()
        sleep(2)
        listed, waiting = reader.insist("ATOLL.POPPED", "jobs"), reader.insist("LRANGE", "jobs", 0, -1)
        missing = apps.saved - set(apps.got) - set(waiting)
        lost = missing - {job for _, _, job in listed}
        untold = Counter(node for node, _, job in listed if job in missing) - Counter(node for node, _ in apps.doubts if node != "b-3")
        twice = len(apps.got) - len(set(apps.got))
        line = f"of {len(apps.saved)} jobs, {len(lost)} are lost, {len(missing) - len(lost)} of {len(listed)} listed reached no worker, and {twice} came twice"
        return bool(lost or untold or twice and not SPLITS), f"{line}; told: {dict(Counter(how for _, how in apps.doubts))}; untold: {dict(untold)}"


conclude(test)
