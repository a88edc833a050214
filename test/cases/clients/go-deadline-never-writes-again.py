#!/usr/bin/env python3
"""A Go client whose calls have deadlines must write again within 5 s of a fault.

One app sets 200 keys with MSet, over and over, within 0.5 s. Another has 64 goroutines that each Set one key at a time, within 0.25 s.
The host and the standby, which are not their node, are paused for 1 s. The mesh is then left alone for 20 s.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control has no pause)
It needs Go, and Atoll's source: run it inside a checkout, or set ATOLL_SRC.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from lib.case import SetupError, run
from lib.up import Mesh


def main(binary: str, control: bool) -> tuple[bool, str]:
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 16], lan=dict(rtt="2ms", mbit=300))])
    with Mesh(binary, plan) as m:
        source, program = Path(__file__).resolve().with_suffix("") / "main.go", Path(m.dir, "app")
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=os.environ.get("ATOLL_SRC", "."), check=True, timeout=90)
        apps = {}
        try:
            for kind in ("bulk", "single"):
                with open(Path(m.dir, kind), "w") as out:
                    apps[kind] = subprocess.Popen([program, kind, m.nodes["a-2"]["resp"]], stdout=out)
            time.sleep(3)
            if not control:
                leaders = [m.pids()[node] for node in ("a-0", "a-1")]
                for pid in leaders:
                    os.kill(pid, signal.SIGSTOP)
                time.sleep(1)
                for pid in leaders:
                    os.kill(pid, signal.SIGCONT)
            time.sleep(5)
            while any(app.poll() is None for app in apps.values()):
                if m.ask("a-2", "SET", "team:0", "base") != "OK":
                    raise SetupError("the apps' node is not healthy")
                time.sleep(0.2)
        finally:
            for app in apps.values():
                app.kill()
                app.wait()
        gaps, said = [], []
        for kind in apps:
            calls = [line.split(" ", 1) for line in Path(m.dir, kind).read_text().splitlines()]
            saved = sorted(float(at) for at, error in calls if error == "<nil>")
            if not saved:
                raise SetupError("nothing was saved before the pause")
            gaps.append(max(b - a for a, b in zip(saved, [*saved[1:], 25])))
            said.append(f"{kind}: longest time with no saved write {gaps[-1]:.1f} s, {len(calls) - len(saved)} calls failed, the last call gave {calls[-1][1]}")
        return max(gaps) > 5, "; ".join(said)


run(main)
