"""A mesh whose packets pass through a relay in the script, which delays or drops them."""

import asyncio
import heapq
import os
import random
import selectors
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import closing
from typing import Any

from lib.case import CONTROL, SetupError, conclude
from lib.resp import AsyncConn, Conn, Refusal, as_map

LOST = (OSError, EOFError)


class Connection(Conn):
    encoding, nagle = "latin-1", True


def bound(kind: int) -> socket.socket:
    s = socket.socket(socket.AF_INET, kind)
    s.bind(("127.0.0.1", 0))
    return s


def parse_info(text):
    return dict(line.removeprefix("atoll_").split(":", 1) for line in text.split("\r\n") if ":" in line)


def at_rest(infos):
    epoch = next(iter(infos.values()))["epoch"]
    return all(i["settled"] == i["fresh"] == "1" and i["members"] == str(len(infos)) and i["epoch"] == epoch != "" for i in infos.values())


class Relayed:
    """Nodes are {id: (site, RAM, more flags...)}, and the first founds the mesh. Each advertises a
    socket of this script, which passes packets on after delay(a, b) seconds unless (a, b) is in cut."""

    def __init__(self, binary: str, nodes: dict[str, tuple[Any, ...]], delay: Callable[[str, str], float] = lambda a, b: 0) -> None:
        self.binary, self.nodes, self.delay = binary, nodes, delay
        self.dir = tempfile.mkdtemp(prefix="atoll-")
        self.procs: dict[str, subprocess.Popen[bytes]] = {}
        self.cut: set[tuple[str, str]] = set()
        self.front = {n: bound(socket.SOCK_DGRAM) for n in nodes}
        self.held = {n: (bound(socket.SOCK_DGRAM), bound(socket.SOCK_STREAM)) for n in nodes}
        self.udp = {n: s[0].getsockname() for n, s in self.held.items()}
        self.resp = {n: s[1].getsockname() for n, s in self.held.items()}
        self.sender = {address: n for n, address in self.udp.items()}

    def give(self, sender: str, to: str, packet: bytes) -> None:
        try:
            self.front[sender].sendto(packet, self.udp[to])
        except OSError:
            pass

    def split(self, *sides: list[str]) -> None:
        """Nodes that no side names are one more side. With no sides, it heals."""
        side = {n: i for i, names in enumerate(sides) for n in names}
        self.cut = {(a, b) for a in self.nodes for b in self.nodes if side.get(a) != side.get(b)}

    def start(self, n: str) -> None:
        site, ram, *flags = self.nodes[n]
        for s in self.held.pop(n, ()):
            s.close()
        seeds = ",".join("%s:%d" % self.front[m].getsockname() for m in self.seeds() if m != n)
        words = [self.binary, "serve", "--dir", f"{self.dir}/{n}", "--id", n, "--site", site, "--ram-gib", str(ram), "--http=", "--seed", seeds]
        words += ["--secret-file", f"{self.dir}/secret", "--listen", "%s:%d" % self.udp[n], "--resp", "%s:%d" % self.resp[n]]
        with open(f"{self.dir}/{n}.log", "a") as log:
            self.procs[n] = subprocess.Popen([*words, "--advertise", "%s:%d" % self.front[n].getsockname(), *flags], stdout=log, stderr=log)

    def seeds(self):
        return self.nodes

    def found(self):
        first = next(iter(self.nodes))
        subprocess.run([self.binary, "init", "--dir", f"{self.dir}/{first}", "--id", first], capture_output=True, check=True)
        shutil.copy(f"{self.dir}/{first}/secret", f"{self.dir}/secret")

    def close(self):
        for p in self.procs.values():
            p.kill()
            p.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


class Mesh(Relayed):
    """Relays in asyncio's loop, and can lose a share of the packets."""

    def __init__(self, *args, **options):
        super().__init__(*args, **options)
        self.loss, self.connections = 0.0, []

    def take(self, to: str) -> None:
        for _ in range(64):
            try:
                packet, source = self.front[to].recvfrom(65536)
            except OSError:
                return
            sender = self.sender.get(source)
            if sender and (sender, to) not in self.cut and random.random() >= self.loss:
                if wait := self.delay(sender, to):
                    asyncio.get_running_loop().call_later(wait, self.give, sender, to, packet)
                else:
                    self.give(sender, to, packet)

    async def stop(self, n: str, how: int = signal.SIGKILL) -> None:
        self.procs[n].send_signal(how)
        while self.procs[n].poll() is None:
            await asyncio.sleep(0.01)
        del self.procs[n]

    async def up(self, names: list[str] | None = None) -> dict[str, dict[str, str]]:
        self.found()
        for n, s in self.front.items():
            s.setblocking(False)
            s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
            asyncio.get_running_loop().add_reader(s, self.take, n)
        for n in names or self.nodes:
            self.start(n)
        await asyncio.sleep(3)
        return await self.settle()

    async def connect(self, n):
        self.connections.append(AsyncConn(*await asyncio.open_connection(*self.resp[n])))
        return self.connections[-1]

    async def ask(self, n, *words):
        c = await self.connect(n)
        try:
            return await asyncio.wait_for(c(*words), 10)
        finally:
            self.connections.remove(c)
            c.writer.close()

    async def info(self, n):
        return parse_info(await self.ask(n, "INFO", "atoll"))

    async def settle(self, names=None, patience=45):
        """Waits until these nodes are one island at rest, and returns what each says of itself."""
        names, end = list(names or self.procs), time.monotonic() + patience
        while time.monotonic() < end:
            try:
                infos = {n: await self.info(n) for n in names}
                if at_rest(infos):
                    return infos
            except LOST:
                pass
            await asyncio.sleep(0.2)
        raise SetupError("the mesh did not settle")


class ThreadedMesh(Relayed):
    """Relays in a thread, so that the case can block. A delay of None drops the packet."""

    def __init__(self, binary, nodes):
        super().__init__(binary, nodes)
        self.running = True
        threading.Thread(target=self.relay, daemon=True).start()

    def seeds(self):
        return self.procs

    def relay(self):
        senders, ready, queue, count = {a: n for n, a in self.udp.items()}, selectors.DefaultSelector(), [], 0
        for n, s in self.front.items():
            s.setblocking(False)
            s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
            ready.register(s, selectors.EVENT_READ, n)
        while self.running:
            for key, _ in ready.select(max(0, queue[0][0] - time.monotonic()) if queue else 0.1):
                for _ in range(64):
                    try:
                        packet, source = key.fileobj.recvfrom(65536)
                    except OSError:
                        break
                    pair = senders.get(source), key.data
                    if pair[0] and pair not in self.cut and (wait := self.delay(*pair)) is not None:
                        count += 1
                        heapq.heappush(queue, (time.monotonic() + wait, count, pair, packet))
            while queue and queue[0][0] <= time.monotonic():
                _, _, (sender, to), packet = heapq.heappop(queue)
                self.give(sender, to, packet)

    def stop(self, n, how=signal.SIGKILL):
        self.procs[n].send_signal(how)
        self.procs[n].wait(15)
        del self.procs[n]

    def wipe(self, n):
        shutil.rmtree(os.path.join(self.dir, n))

    def up(self, names=None):
        self.found()
        for n in names or self.nodes:
            self.start(n)
        time.sleep(3)
        return self.settle()

    def cli(self, n, *words):
        return subprocess.run([self.binary, *words, "--resp", "%s:%d" % self.resp[n]], capture_output=True, text=True, timeout=90)

    def ask(self, n, *words):
        c = Connection(self.resp[n])
        try:
            return c(*words)
        finally:
            c.close()

    def must(self, n, *words, patience=15):
        """Sends a command again for as long as it is safely refused."""
        end = time.monotonic() + patience
        while isinstance(reply := self.ask(n, *words), Refusal):
            if not reply.startswith(("TRYAGAIN", "STALE")) or time.monotonic() > end:
                raise SetupError(f"{words[0]} on {n}: {reply}")
            time.sleep(0.2)
        return reply

    def losers(self, n, key):
        return [as_map(entry) for entry in self.must(n, "ATOLL.CONFLICTS", key)]

    def info(self, n):
        return parse_info(self.ask(n, "INFO", "atoll"))

    def settle(self, names=None, patience=45):
        """Waits until these nodes are one island at rest, and returns what each says of itself."""
        names, end, infos = list(names or self.procs), time.monotonic() + patience, None
        while time.monotonic() < end:
            try:
                infos = {n: self.info(n) for n in names}
                if at_rest(infos):
                    return infos
            except OSError:
                pass
            time.sleep(0.2)
        raise SetupError(f"the mesh did not settle: {infos}")

    def close(self):
        self.running = False
        super().close()


def run(nodes, test, delay=lambda a, b: 0):
    with closing(Mesh(os.path.abspath(sys.argv[1]), nodes, delay)) as mesh:
        conclude(lambda: asyncio.run(asyncio.wait_for(test(mesh, CONTROL), 115)))


def run_threaded(nodes, test):
    with closing(ThreadedMesh(os.path.abspath(sys.argv[1]), nodes)) as mesh:
        conclude(lambda: test(mesh, CONTROL))
