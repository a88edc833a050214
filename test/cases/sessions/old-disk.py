#!/usr/bin/env python3
"""A keeper whose folder was put back, or whose log lost its end, serves a value older than it had shown.

It returns to an island in which it is the only keeper. The control leaves its disk alone.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import shutil
from pathlib import Path

from lib.case import CONTROL, SetupError, conclude, now, sleep
from lib.resp import Refusal
from lib.up import Sites, site


def test():
    shown = {}
    for harm in "old copy", "old log", "zeros at the log's end":
        with Sites([site("a", 64, 32, 16, 4, 4)]) as mesh:
            data, client = Path(mesh.nodes["a-2"]["dir"]), mesh.client("a-2")
            client.insist("SET", "beds", "12")
            sleep(3)
            shutil.copytree(data, mesh.dir / "copy")
            client.insist("SET", "beds", "9")
            if client.insist("GET", "beds") != "9":
                raise SetupError("no write")
            mesh.fault("kill", node="a-2")
            log = max(data.glob("log-*"), key=lambda path: path.stat().st_mtime)
            if CONTROL:
                pass
            elif harm == "old copy":
                shutil.rmtree(data)
                shutil.copytree(mesh.dir / "copy", data)
            elif harm == "old log":
                shutil.copy(mesh.dir / "copy" / log.name, log)
            else:
                content = log.read_bytes()
                log.write_bytes(content[: len(content.rstrip(b"~blanks\x7f\0")) - 32].ljust(len(content), b"\0"))
            sleep(3)
            mesh.split("a-2", "a-4")
            mesh.fault("start", node="a-2")
            client, end = mesh.client("a-2"), now() + 8
            while isinstance(value := client("GET", "beds"), Refusal) and now() < end:
                sleep(0.1)
            shown[harm] = "refused" if isinstance(value, Refusal) else value
    return bool(set(shown.values()) - {"9", "refused"}), f"a-2 saved and showed 9, and after its restart gave {shown}"


if __name__ == "__main__":
    conclude(test)
