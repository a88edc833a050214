"""An app that sends each write on a new connection, and closes without reading the reply."""

from lib.case import sleep
from lib.relayed import ThreadedMesh
from lib.resp import Conn

NODES = {"a0": ("a", 64), "a1": ("a", 32), "b0": ("b", 16), "b1": ("b", 8)}


def count(mesh: ThreadedMesh, node: str, times: int, gap: float) -> None:
    for _ in range(times):
        app = Conn(mesh.resp[node])
        app.send(("INCR", "visits"))
        app.close()
        sleep(gap)


def total(mesh: ThreadedMesh, node: str) -> int:
    sleep(2.5)
    return int(mesh.must(node, "GET", "visits") or 0)
