"""A mesh that is run by hand, as an operator does."""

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

from lib.case import CONTROL, ENV, SetupError, conclude, free_port
from lib.resp import Conn, Refusal


class Node:
    def __init__(self, world: "World", name: str, flags: list[str], folder: str = "") -> None:
        self.world, self.name, self.flags, self.binary = world, name, list(flags), world.binary
        self.dir, self.mesh, self.resp = os.path.join(world.dir, folder or name), free_port(), free_port()
        self.addr, self.http = f"127.0.0.1:{self.resp}", free_port() if world.http else 0
        self.process: subprocess.Popen[bytes] | None = None
        world.nodes.append(self)

    def start(self, *more: str) -> None:
        ports = ["--listen", f"127.0.0.1:{self.mesh}", "--resp", f"127.0.0.1:{self.resp}", f"--http=127.0.0.1:{self.http}" if self.http else "--http="]
        with open(self.dir + ".log", "ab") as log:
            command = [self.binary, "serve", "--dir", self.dir, "--id", self.name, *ports, *self.flags, *more]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=ENV)

    def stop(self, sig: int = signal.SIGTERM) -> int | None:
        if self.process and self.process.poll() is None:
            self.process.send_signal(sig)
            return self.process.wait(30)
        return None

    def wipe(self) -> None:
        """Empties the folder, and puts the secret back."""
        for name in set(os.listdir(self.dir)) - {"secret"}:
            os.remove(os.path.join(self.dir, name))

    def once(self, *words: Any) -> Any:
        try:
            conn = Conn(self.resp, 15)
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
        return self.world.run(*args, "--resp", f"127.0.0.1:{self.resp}", binary=self.binary)


class World:
    """A temporary folder, and the processes that run in it."""

    def __init__(self, binary: str, http: bool = False) -> None:
        self.binary, self.dir = os.path.abspath(binary), tempfile.mkdtemp(prefix="atoll-")
        self.http = http
        self.nodes: list[Node] = []
        self.others: list[subprocess.Popen[bytes]] = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in [n.process for n in self.nodes] + self.others:
            if process and process.poll() is None:
                process.kill()
                process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, *args: str, timeout: float = 90, binary: str = "") -> subprocess.CompletedProcess[str]:
        return subprocess.run([binary or self.binary, *args], capture_output=True, text=True, errors="replace", timeout=timeout, env=ENV, cwd=self.dir)

    def mesh(self, names: str, *flags: str, binary: str = "", each: dict[str, list[str]] | None = None, start: bool = True) -> list[Node]:
        """Founds and starts a mesh. The first name ranks highest."""
        nodes = [Node(self, name, ["--ram-gib", str(64 - i), *flags, *(each or {}).get(name, [])]) for i, name in enumerate(names)]
        if self.run("init", "--dir", nodes[0].dir, "--id", names[0], binary=binary).returncode:
            raise SetupError("init failed")
        for node in nodes:
            node.binary = binary or self.binary
            node.flags += ["--seed", ",".join(f"127.0.0.1:{n.mesh}" for n in nodes if n is not node)]
            if node is not nodes[0]:
                os.mkdir(node.dir, 0o700)
                shutil.copy(os.path.join(nodes[0].dir, "secret"), node.dir)
        if start:
            for node in nodes:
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


def judge(test: Callable[[World, bool], tuple[bool, str]], http: bool = False) -> None:
    with World(sys.argv[1], http) as world:
        conclude(lambda: test(world, CONTROL))
