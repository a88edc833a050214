#!/usr/bin/env python3
"""A pair that ran under a memory limit must start again under the same limit, if its folders fit.

Both nodes hold 40 MB. The script looks for a limit (ulimit -d) at which they refuse to start, and yet start, save and read
every key with --max-store-mib, which gives them no more memory. Needs prlimit. --control tries only an ample limit.
With OLD=PROGRAM, that release writes the folders and is what must serve under the limit.
"""

import os
import shutil
import time
from pathlib import Path

from lib.case import SetupError, run
from lib.stress import Mesh


def test(binary: str, control: bool) -> tuple[bool, str]:
    old = os.environ.get("OLD")
    values = {f"p:{i}": os.urandom(1000) for i in range(40_000)}
    keys = list(values)
    with Mesh(old or binary, ("keeper", "keeper")) as mesh:
        nodes = mesh.start()
        app = nodes[0].client()
        for i in range(0, len(keys), 100):
            if set(app.pipeline([("SET", k, values[k]) for k in keys[i : i + 100]])) != {"OK"}:
                raise SetupError("the store did not fill")
        for node in nodes:
            node.kill()
            shutil.copytree(node.dir, node.dir + ".first")

        def start(program: str, limit: int, *flags: str) -> None:
            mesh.binary = os.path.abspath(program)
            for node in nodes:
                node.kill()
                shutil.rmtree(node.dir)
                shutil.copytree(node.dir + ".first", node.dir)
            for node in nodes:
                Path(node.log).write_text("")
                usual, node.flags = node.flags, [*node.flags, *flags]
                node.start(["prlimit", f"--data={limit}000000"])
                node.flags = usual
            time.sleep(1.5)

        def serves() -> bool:
            try:
                mesh.settle(8)
                app = nodes[1].client()
                for _ in range(100):
                    app.save("SET", keys[0], values[keys[0]])
                    time.sleep(0.05)
                return all(app.pipeline([("GET", k) for k in keys[i : i + 100]]) == [values[k] for k in keys[i : i + 100]] for i in range(0, len(keys), 100))
            except (OSError, SetupError):
                return False

        for limit in [1000] if control else range(260, 170, -10):
            start(binary, limit)
            refusals = [line for node in nodes for line in Path(node.log).read_text(errors="replace").splitlines() if "too large for this node's memory, which" in line]
            if refusals:
                start(old, limit) if old else start(binary, limit, "--max-store-mib", "100")
                if serves():
                    return True, f"the pair saves and reads all keys in {limit} MB with {old or '--max-store-mib'}, but {len(refusals)} of 2 said: {refusals[0]}"
        return False, "no folder that fits was refused"


run(test)
