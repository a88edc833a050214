"""Meshes that are run by hand, as an operator does."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from typing import Any

ENV = {k: v for k, v in os.environ.items() if not k.startswith("ATOLL_")}


class SetupError(Exception):
    pass


class Refusal(str):
    """An error reply."""


class Conn:
    """RESP2, never resending."""

    def __init__(self, port: int) -> None:
        self.sock = socket.create_connection(("127.0.0.1", port), 15)
        self.file = self.sock.makefile("rb")

    def send(self, *commands: Any) -> None:
        out = []
        for command in commands:
            words = [w if isinstance(w, bytes) else str(w).encode("utf-8", "surrogateescape") for w in command]
            out += [b"*%d\r\n" % len(words)] + [b"$%d\r\n%s\r\n" % (len(w), w) for w in words]
        self.sock.sendall(b"".join(out))

    def reply(self) -> Any:
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2].decode("utf-8", "surrogateescape")
        if kind in b"+-:":
            return {b"+": str, b"-": Refusal, b":": int}[kind](rest)
        if rest == "-1":
            return None
        if kind == b"$":
            return self.file.read(int(rest) + 2)[:-2].decode("utf-8", "surrogateescape")
        return [self.reply() for _ in range(int(rest))]

    def __call__(self, *words: Any) -> Any:
        self.send(words)
        return self.reply()

    def close(self) -> None:
        self.file.close()
        self.sock.close()


def free_port(taken: set[int] = set()) -> int:
    for port in range(21000 + os.getpid() % 90 * 100, 32000):
        try:
            with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
                tcp.bind(("127.0.0.1", port))
                udp.bind(("127.0.0.1", port))
        except OSError:
            continue
        if port not in taken:
            taken.add(port)
            return port
    raise SetupError("no free port")


class Node:
    def __init__(self, world: "World", name: str, flags: list[str]) -> None:
        self.world, self.name, self.flags, self.binary = world, name, flags, world.binary
        self.dir, self.mesh, self.resp = os.path.join(world.dir, name), free_port(), free_port()
        self.process: subprocess.Popen[bytes] | None = None
        world.nodes.append(self)

    def start(self, *more: str) -> None:
        ports = ["--listen", f"127.0.0.1:{self.mesh}", "--resp", f"127.0.0.1:{self.resp}", "--http="]
        with open(self.dir + ".log", "ab") as log:
            command = [self.binary, "serve", "--dir", self.dir, "--id", self.name, *ports, *self.flags, *more]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=ENV)

    def stop(self, sig: int = signal.SIGTERM) -> None:
        if self.process and self.process.poll() is None:
            self.process.send_signal(sig)
            self.process.wait(30)

    def wipe(self) -> None:
        """Empties the folder, and puts the secret back."""
        for name in set(os.listdir(self.dir)) - {"secret"}:
            os.remove(os.path.join(self.dir, name))

    def once(self, *words: Any) -> Any:
        try:
            conn = Conn(self.resp)
            try:
                return conn(*words)
            finally:
                conn.close()
        except OSError as error:
            return Refusal(error)

    def ask(self, *words: Any, patience: float = 20) -> Any:
        """Repeats a command until it is not refused."""
        end = time.time() + patience
        while isinstance(answer := self.once(*words), Refusal):
            if time.time() > end:
                raise SetupError(f"{self.name}: {words[0]} got {answer}")
            time.sleep(0.1)
        return answer

    def status(self) -> Any:
        return json.loads(self.ask("ATOLL.MESH"))

    def cli(self, *args: str) -> subprocess.CompletedProcess[str]:
        return self.world.run(self.binary, *args, "--resp", f"127.0.0.1:{self.resp}")


class World:
    """A temporary folder, and the processes that run in it."""

    def __init__(self, binary: str) -> None:
        self.binary, self.dir = os.path.abspath(binary), tempfile.mkdtemp(prefix="atoll-")
        self.nodes: list[Node] = []

    def close(self) -> None:
        for node in self.nodes:
            node.stop(signal.SIGKILL)
        shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, *command: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=100, env=ENV, cwd=self.dir, check=False)

    def mesh(self, names: str, *flags: str, binary: str = "", each: dict[str, list[str]] | None = None) -> list[Node]:
        """Founds and starts a mesh. The first name ranks highest."""
        nodes = [Node(self, name, ["--ram-gib", str(64 - i), *flags, *(each or {}).get(name, [])]) for i, name in enumerate(names)]
        if self.run(binary or self.binary, "init", "--dir", nodes[0].dir, "--id", names[0]).returncode:
            raise SetupError("init failed")
        for node in nodes:
            node.binary = binary or self.binary
            node.flags += ["--seed", ",".join(f"127.0.0.1:{n.mesh}" for n in nodes if n is not node)]
            if node is not nodes[0]:
                os.mkdir(node.dir, 0o700)
                shutil.copy(os.path.join(nodes[0].dir, "secret"), node.dir)
            node.start()
        settle(nodes)
        return nodes


def settle(nodes: list[Node], patience: int = 70) -> None:
    end = time.time() + patience
    for node in nodes:
        while node.status()["members"] != len(nodes):
            if time.time() > end:
                raise SetupError(f"{node.name} does not see {len(nodes)} members")
            time.sleep(0.1)
    for node in nodes:
        if (done := node.cli("status", "--wait", f"{patience}s")).returncode:
            raise SetupError(f"{node.name} did not settle: {done.stderr}")


def split(*sides: list[Node]) -> None:
    """Drops the packets between the sides. With none, it heals. It works only in a namespace that has nothing but lo."""
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SetupError("run this in a network namespace of its own, as test/cases/run does")
    pairs = [(a.mesh, b.mesh) for one in sides for other in sides if one is not other for a in one for b in other]
    rules = "".join(f"udp sport {a} udp dport {b} drop; " for a, b in pairs)
    text = f"table ip cut\ndelete table ip cut\ntable ip cut {{ chain in {{ type filter hook input priority 0; {rules}}}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def judge(main: Callable[[World, bool], tuple[bool, str]]) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    world = World(sys.argv[1])
    try:
        broken, line = main(world, "--control" in sys.argv[2:])
    except (SetupError, OSError, subprocess.SubprocessError) as error:
        print(f"SET-UP FAILED: {error}")
        sys.exit(2)
    finally:
        world.close()
    print(("BROKEN: " if broken else "HELD: ") + line)
    sys.exit(1 if broken else 0)
