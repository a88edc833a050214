"""A keeper returns on an old copy of its folder, with one cache that has been off."""

import shutil
from pathlib import Path

from lib.case import CONTROL, now, sleep
from lib.resp import Refusal
from lib.up import Sites, site


def test_old_copy(cache_saw_it: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16, 4, 4)]) as mesh:
        data, client = Path(mesh.nodes["a-2"]["dir"]), mesh.client("a-2")
        client.insist("SET", "beds", "12")
        sleep(3)
        shutil.copytree(data, mesh.dir / "copy")
        if not cache_saw_it:
            mesh.fault("kill", node="a-4")
        client.insist("SET", "beds", "9")
        sleep(1)
        mesh.fault("kill", node="a-2")
        if not CONTROL:
            shutil.rmtree(data)
            shutil.copytree(mesh.dir / "copy", data)
        sleep(6)
        if cache_saw_it:
            mesh.fault("kill", node="a-4")
        mesh.split("a-2", "a-4")
        for node in "a-2", "a-4":
            mesh.fault("start", node=node)
        client, end = mesh.client("a-2"), now() + 10
        while isinstance(value := client("GET", "beds"), Refusal) and now() < end:
            sleep(0.1)
        return value == "12", f"a-2 saved 9, and after its restart gave {value}"
