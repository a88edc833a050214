"""Runs _calls/main.go, a Go app with one Client at its defaults."""

import os
import subprocess
import threading
from pathlib import Path

import lib.case
from lib.byhand import World
from lib.case import need


class App:
    def __init__(self, world: World, job: str, *addresses: str) -> None:
        program, source = os.path.join(world.dir, "app"), Path(__file__).resolve().parent / "_calls" / "main.go"
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=Path(lib.case.__file__).parents[3], check=True, timeout=120)
        self.process = subprocess.Popen([program, job, *addresses], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.lines: list[str] = []
        world.others.append(self.process)
        threading.Thread(target=self.listen, daemon=True).start()
        self.line("ready <nil>")

    def listen(self) -> None:
        for line in self.process.stdout or ():
            self.lines.append(line.decode().strip())

    def begin(self) -> None:
        assert self.process.stdin
        self.process.stdin.close()

    def said(self, start: str) -> list[str]:
        return [line for line in self.lines if line.startswith(start)]

    def line(self, start: str) -> str:
        need(30, f"the app did not say {start}", lambda: self.said(start), 0.01)
        return self.said(start)[0]
