"""A mesh whose packets pass through a relay in the script, which delays or drops them."""

import asyncio
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from typing import Any

LOST = (OSError, EOFError)
now = time.monotonic


class Refusal(str):
    """An error reply."""


class Connection:
    """RESP2. It never sends anything again."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    def send(self, *commands: tuple[Any, ...]) -> None:
        self.writer.write("".join(f"*{len(c)}\r\n" + "".join(f"${len(str(w))}\r\n{w}\r\n" for w in c) for c in commands).encode())

    async def reply(self) -> Any:
        line = (await self.reader.readuntil(b"\r\n"))[:-2].decode()
        kind, rest = line[0], line[1:]
        if kind in "+-:":
            return {"+": str, "-": Refusal, ":": int}[kind](rest)
        if rest == "-1":
            return None
        if kind == "$":
            return (await self.reader.readexactly(int(rest) + 2))[:-2].decode()
        return [await self.reply() for _ in range(int(rest))]

    async def __call__(self, *words: Any) -> Any:
        self.send(words)
        return await self.reply()


def bound(kind: int) -> socket.socket:
    s = socket.socket(socket.AF_INET, kind)
    s.bind(("127.0.0.1", 0))
    return s


class Mesh:
    """Nodes are {id: (site, RAM, more flags...)}, and the first founds the mesh. Each advertises a
    socket of this script, which passes packets on after delay(a, b) seconds unless (a, b) is in cut."""

    def __init__(self, binary: str, nodes: dict[str, tuple[Any, ...]], delay: Callable[[str, str], float]) -> None:
        self.binary, self.nodes, self.delay, self.loss = binary, nodes, delay, 0.0
        self.dir = tempfile.mkdtemp(prefix="atoll-")
        self.procs: dict[str, subprocess.Popen[bytes]] = {}
        self.cut: set[tuple[str, str]] = set()
        self.front = {n: bound(socket.SOCK_DGRAM) for n in nodes}
        self.held = {n: (bound(socket.SOCK_DGRAM), bound(socket.SOCK_STREAM)) for n in nodes}
        self.udp = {n: s[0].getsockname() for n, s in self.held.items()}
        self.resp = {n: s[1].getsockname() for n, s in self.held.items()}
        self.sender = {address: n for n, address in self.udp.items()}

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
        seeds = ",".join("%s:%d" % s.getsockname() for m, s in self.front.items() if m != n)
        words = [self.binary, "serve", "--dir", f"{self.dir}/{n}", "--id", n, "--site", site, "--ram-gib", str(ram), "--http=", "--seed", seeds]
        words += ["--secret-file", f"{self.dir}/secret", "--listen", "%s:%d" % self.udp[n], "--resp", "%s:%d" % self.resp[n]]
        with open(f"{self.dir}/{n}.log", "a") as log:
            self.procs[n] = subprocess.Popen([*words, "--advertise", "%s:%d" % self.front[n].getsockname(), *flags], stdout=log, stderr=log)

    async def stop(self, n: str, how: int = signal.SIGKILL) -> None:
        self.procs[n].send_signal(how)
        while self.procs[n].poll() is None:
            await asyncio.sleep(0.01)
        del self.procs[n]

    async def up(self, names: list[str] | None = None) -> dict[str, dict[str, str]]:
        first = next(iter(self.nodes))
        subprocess.run([self.binary, "init", "--dir", f"{self.dir}/{first}", "--id", first], capture_output=True, check=True)
        shutil.copy(f"{self.dir}/{first}/secret", f"{self.dir}/secret")
        for n, s in self.front.items():
            s.setblocking(False)
            s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
            asyncio.get_running_loop().add_reader(s, self.take, n)
        for n in names or self.nodes:
            self.start(n)
        await asyncio.sleep(3)
        return await self.settle()

    async def connect(self, n: str) -> Connection:
        return Connection(*await asyncio.open_connection(*self.resp[n]))

    async def ask(self, n: str, *words: Any) -> Any:
        c = await self.connect(n)
        try:
            return await asyncio.wait_for(c(*words), 10)
        finally:
            c.writer.close()

    async def info(self, n: str) -> dict[str, str]:
        lines = (await self.ask(n, "INFO", "atoll")).split("\r\n")
        return dict(line.removeprefix("atoll_").split(":", 1) for line in lines if ":" in line)

    async def settle(self, names: list[str] | None = None, patience: float = 45) -> dict[str, dict[str, str]]:
        """Waits until these nodes are one island at rest, and returns what each says of itself."""
        names, end = list(names or self.procs), now() + patience
        while now() < end:
            try:
                infos = {n: await self.info(n) for n in names}
                epoch = infos[names[0]]["epoch"]
                if all(i["settled"] == i["fresh"] == "1" and i["members"] == str(len(names)) and i["epoch"] == epoch != "" for i in infos.values()):
                    return infos
            except LOST:
                pass
            await asyncio.sleep(0.2)
        raise RuntimeError("the mesh did not settle")

    def close(self) -> None:
        for p in self.procs.values():
            p.kill()
            p.wait()
        if keep := os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.dir, keep, ignore=lambda _, names: [n for n in names if not n.endswith(".log")], dirs_exist_ok=True)
        shutil.rmtree(self.dir, ignore_errors=True)


def run(nodes: dict[str, tuple[Any, ...]], test: Callable[[Mesh, bool], Awaitable[tuple[bool, str]]], delay: Callable[[str, str], float]) -> None:
    """test returns whether the promise was broken, and a line that says so."""
    words = [w for w in sys.argv[1:] if w != "--control"]
    if len(words) != 1:
        print(f"usage: python3 {sys.argv[0]} ATOLL_BINARY [--control]")
        sys.exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    mesh = Mesh(os.path.abspath(words[0]), nodes, delay)
    try:
        broken, line = asyncio.run(asyncio.wait_for(test(mesh, "--control" in sys.argv), 115))
    except Exception as e:
        print(f"SET-UP FAILED: {e!r}")
        sys.exit(2)
    finally:
        mesh.close()
    print(("BROKEN: " if broken else "HELD: ") + line)
    sys.exit(int(broken))
