#!/usr/bin/env python3
"""A backup waits for a merge as long as that makes progress.

Three sites rejoin hq together: c and d on fast links, and b on a thin one. A backup starts at b. In the control only b was away.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import json
import subprocess

from lib.case import CONTROL, SetupError, conclude, now, sleep
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    sites = [site("a", 64, 32), site("b", 8, 8), site("c", 8, 8), site("d", 8, 8)]
    with Sites(sites, [radio("ab", mbit=0.8), radio("ac", mbit=20), radio("ad", mbit=20)]) as mesh:
        mesh.fault("split", sides=[["b"], ["rest"]] if CONTROL else [["a"], ["b"], ["c"], ["d"]])
        sleep(4)
        mesh.bulk("a-0", 6000)
        sleep(2)
        mesh.fault("heal")
        mesh.agree()
        began, done = now(), [0]
        command = [mesh.binary, "backup", mesh.dir / "file", "--resp", mesh.nodes["b-0"]["resp"]]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as backup:
            while backup.poll() is None:
                if now() - began > 105:
                    backup.kill()
                    raise SetupError("the merge is too slow")
                done += [m["chunks_done"] for m in json.loads(mesh.client("b-0")("ATOLL.MESH"))["merges"] if m["node"] == "b-0"]
                sleep(5)
            said = backup.communicate()[1].strip()
        return backup.returncode != 0 or "warning" in said, f"b-0's chunks, each 5 s: {done}; after {now() - began:.0f} s the backup said {said!r}"


if __name__ == "__main__":
    conclude(test)
