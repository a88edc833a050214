"""Workers take jobs from a list and a sorted set for a minute, with every blocking pop, while nodes are killed and paused.

Some close their sending side in mid-pop, and read what still comes. Others pop under an ID, hang up, and repeat it on any node.
With --splits they repeat it on one node, since another island would run it again.
Each saved job must reach a worker or be in its queue. Only a node that has died may leave one in ATOLL.POPPED instead.
Without --splits, none may come twice.

Usage: python3 FILE ATOLL_BINARY SEED [--splits]
"""

import itertools
import random
import socket
import sys
import threading
from collections import Counter
from contextlib import closing, suppress

from lib.case import conclude, now, sleep, within
from lib.resp import Refusal
from lib.up import Sites, radio, site

SEED, SPLITS = int(sys.argv[2]), "--splits" in sys.argv
MORTAL, LASTING = ["a-0", "a-1", "b-0", "b-1"], ["a-3", "b-3", "c-1"]
POPS = [["BRPOP", "rare", "list", 0.5], ["BLPOP", "list", 0.5], ["BLMPOP", 0.5, 2, "rare", "list", "RIGHT", "COUNT", 3],
        ["BZPOPMIN", "zset", 0.5], ["BZMPOP", 0.5, 2, "none", "zset", "MAX", "COUNT", 2]]


def jobs_in(reply):
    if isinstance(reply, list):
        return [job for part in reply for job in jobs_in(part)]
    return [reply] if isinstance(reply, str) and reply.startswith("job") else []


class Apps:
    def __init__(self, mesh):
        self.mesh, self.saved, self.got, self.errors, self.ids = mesh, set(), [], Counter(), itertools.count()
        self.producing = self.working = True

    def produce(self, node):
        client = self.mesh.client(node)
        for n in itertools.takewhile(lambda _: self.producing, itertools.count()):
            job = f"job:{node}:{n}"
            if isinstance(client("LPUSH", "list", job) if n % 2 else client("ZADD", "zset", n, job), int):
                self.saved.add(job)

    def take(self, reply):
        self.got += jobs_in(reply)
        if isinstance(reply, Refusal):
            self.errors[reply.split()[0]] += 1
            sleep(0.1)
        return not isinstance(reply, Refusal)

    def closes(self, draw):
        with suppress(OSError), closing(self.mesh.client(draw.choice(LASTING))) as client:
            for _ in range(draw.randrange(3)):
                self.take(client(*draw.choice(POPS)))
            client.send(*draw.choices(POPS, k=draw.choice([1, 1, 2])))
            sleep(draw.uniform(0, 0.15))
            client.sock.shutdown(socket.SHUT_WR)
            while True:
                self.take(client.reply())

    def repeats(self, draw):
        pop = ["ATOLL.ONCE", f"id-{next(self.ids)}", *draw.choice(POPS)]
        nodes = [draw.choice(LASTING)] if SPLITS else MORTAL + LASTING
        while True:
            with suppress(OSError), closing(self.mesh.client(draw.choice(nodes))) as client:
                client.send(pop)
                if draw.random() < 0.5:
                    sleep(draw.uniform(0, 0.1))
                elif self.take(client.reply()):
                    return
            sleep(draw.choice([0.001, 0.02, 0.3]))

    def work(self, step, draw):
        while self.working:
            step(draw)


def storm(m, draw):
    end = now() + 60
    while now() < end:
        sleep(draw.uniform(2, 4))
        first, second = draw.sample(MORTAL, 2)
        if SPLITS and draw.random() < 0.6:
            links = draw.sample(["ab", "bc"], draw.choice([1, 2]))
            for link in links:
                m.fault("link", name=link, one_way=link[1])
                sleep(draw.uniform(3, 5))
            for link in links:
                m.fault("link", name=link, one_way="none")
                sleep(draw.uniform(0, 1))
        elif draw.random() < 0.4:
            m.fault("pause", node=draw.choice(MORTAL + LASTING), **{"for": f"{draw.randrange(300, 1500)}ms"})
        else:
            m.fault("kill", node=first)
            sleep(draw.uniform(0.1, 1.2))
            if {first, second} != {"a-0", "a-1"}:
                m.fault("kill", node=second)
                m.fault("start", node=second)
            m.fault("start", node=first)
        m.agree()


def test():
    with Sites([site("a", 64, 32, 16, 1, 1), site("b", 8, 8, 4, 1), site("c", 4, 2)], [radio("ab", rtt=60), radio("bc")]) as m:
        apps = Apps(m)
        threads = [threading.Thread(target=apps.produce, args=[node], daemon=True) for node in ("a-2", "b-2", "c-0")]
        threads += [threading.Thread(target=apps.work, args=[step, random.Random(SEED * 100 + n)], daemon=True)
                    for n, step in enumerate([apps.closes, apps.repeats] * 12)]
        for thread in threads:
            thread.start()
        storm(m, random.Random(SEED))
        apps.producing = apps.working = False
        for thread in threads:
            thread.join(60)
        reader = m.client("a-2")

        def missing():
            return apps.saved - set(apps.got) - set(reader.insist("LRANGE", "list", 0, -1) + reader.insist("ZRANGE", "zset", 0, -1))

        within(20, lambda: not missing(), every=1)
        listed = {job: node for key in ("list", "zset") for node, _, job in reader.insist("ATOLL.POPPED", key)}
        lost, twice = [job for job in missing() if listed.get(job) not in MORTAL], len(apps.got) - len(set(apps.got))
        line = f"of {len(apps.saved)} jobs, {len(apps.got)} came, {twice} twice, and {len(lost)} are lost {[(job, listed.get(job)) for job in lost[:5]]}"
        return bool(lost or twice and not SPLITS), f"{line}; listed: {dict(Counter(listed.values()))}; errors: {dict(apps.errors)}"


conclude(test)
