"""A mesh under `atoll up`, with its emulated links and its faults."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from lib.case import SetupError, eventually, need, now, sleep, until
from lib.resp import Conn, Refusal, as_map, fields


def site(name, *ram):
    return dict(name=name, nodes=len(ram), ram_gib=ram, lan=dict(rtt="2ms", mbit=300))


def radio(name, rtt=20, mbit=40, **more):
    return dict(name=name, between=list(name[:2]), kind="radio", rtt=f"{rtt}ms", mbit=mbit, **more)


class Client(Conn):
    """An app that repeats what was refused."""

    nagle = True

    def insist(self, *words, patience=20):
        """Repeats a command for as long as it is refused for certain."""
        end = now() + patience
        while isinstance(reply := self(*words), Refusal):
            if now() > end or not (reply.startswith(("TRYAGAIN", "STALE")) or words[0] in ("SET", "MSET") and "NX" not in words):
                raise SetupError(f"{words[0]}: {reply}")
            sleep(0.05)
        return reply

    def map(self, *words):
        return as_map(self.insist(*words))


class Mesh:
    """One process for each node of the plan, in a temporary folder. It is ready once all are fresh and settled."""

    def __init__(self, binary, plan, *flags):
        self.binary, self.plan, self.flags = os.path.abspath(binary), plan, flags

    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="atoll-"))
        self.mesh = self.dir / "mesh"
        (self.dir / "plan.yaml").write_text(json.dumps(self.plan))
        command = [self.binary, "up", self.dir / "plan.yaml", "--dir", self.mesh, *self.flags]
        self.up = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        try:
            until("mesh", (self.mesh / "nodes.json").exists, 40)
            self.nodes = {n["id"]: n for n in json.loads((self.mesh / "nodes.json").read_text())}
            self.get_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        pids = self.pids()
        self.up.kill()
        self.up.wait()
        for pid in pids.values():
            with suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        sleep(0.3)
        shutil.rmtree(self.dir, ignore_errors=True)

    def get_ready(self):
        sleep(0.2)
        need(40, "the mesh did not settle", self.settled)

    def pids(self):
        """The nodes that this mesh's own `atoll up` has started."""
        found = {}
        for name in filter(str.isdigit, os.listdir("/proc")):
            try:
                if os.getsid(int(name)) == self.up.pid:
                    with open(f"/proc/{name}/cmdline") as f:
                        words = f.read().replace("=", "\0").split("\0")
                    found[words[words.index("--id") + 1]] = int(name)
            except (OSError, ValueError):
                pass
        return found

    def conn(self, node, timeout=10):
        return Conn(self.nodes[node]["resp"], timeout)

    def ask(self, node, *words):
        c = self.conn(node)
        try:
            return c(*words)
        finally:
            c.close()

    def info(self, node):
        return dict(line.split(":", 1) for line in self.ask(node, "INFO", "atoll").split("\r\n") if ":" in line)

    def settled(self):
        infos = [self.info(n) for n in self.nodes]
        return len({i["atoll_epoch"] for i in infos}) == 1 and all(
            i["atoll_epoch"] and i["atoll_settled"] == i["atoll_fresh"] == "1" and int(i["atoll_members"]) == len(infos) for i in infos
        )

    def fault(self, do, **more):
        event = json.dumps(dict(do=do, **more))
        done = subprocess.run([self.binary, "fault", "--dir", self.mesh, event], capture_output=True, text=True, timeout=30)
        if done.returncode:
            raise SetupError(f"{event}: {done.stderr.strip()}")

    def split(self, *side):
        self.fault("split", sides=[side, ["rest"]])


class Sites(Mesh):
    """A mesh that is ready as soon as it has one host."""

    def __init__(self, sites, links=(), role="auto"):
        super().__init__(sys.argv[1], dict(sites=sites, links=list(links)), "--role", role)

    def get_ready(self):
        self.agree()

    def client(self, node):
        return Client(self.nodes[node]["resp"])

    def status(self, node):
        return self.client(node).map("ATOLL.STATUS")

    def agree(self, *nodes):
        """Waits until these nodes, or all, follow one epoch whose leaders are among them."""
        nodes = nodes or list(self.nodes)

        def agreed():
            said = [self.status(n) for n in nodes]
            return len({s["epoch"] for s in said}) == 1 and said[0]["host"] in nodes and said[0]["standby"] in nodes

        until("common host", agreed)

    def bulk(self, node, kibibytes):
        """Values that compress badly, so that a merge or a link has something to carry."""
        client = self.client(node)
        for _ in range(kibibytes // 16):
            client.insist("SET", "bulk:" + os.urandom(6).hex(), os.urandom(16384).hex())


class SteadySites(Mesh):
    """A mesh that is ready once one epoch has lasted a while."""

    def __init__(self, binary, sites, links=(), flags=()):
        super().__init__(binary, dict(name="mesh", sites=sites, links=list(links)), *flags)

    def get_ready(self):
        self.settle(list(self.nodes))

    def at(self, node):
        return self.conn(node, 20)

    def status(self, node):
        return fields(self.at(node)("ATOLL.STATUS"))

    def settle(self, nodes, hold=1.5):
        """Waits until these nodes, and no others, have been in one epoch for a while."""

        def epoch():
            seen = {(s["epoch"], int(s["members"])) for s in map(self.status, nodes)}
            return len(seen) == 1 and [e for e, members in seen if e and members == len(nodes)]

        def steady():
            first = epoch()
            time.sleep(hold if first else 0)
            return first and first == epoch()

        eventually(f"an island of {nodes}", steady, 40)

    def value(self, key, nodes=None):
        """The value on which the nodes agree."""

        def agreed():
            values = {self.at(node)("GET", key) for node in nodes or self.nodes}
            return len(values) == 1 and not any(isinstance(v, Refusal) for v in values) and list(values)

        return eventually("one value of " + key, agreed)[0]
