"""A split that lets a far node's write reach the host, and no answer come back."""

from lib.case import SetupError, sleep
from lib.relayed import ThreadedMesh
from lib.resp import Conn

NODES = {"a0": ("a", 64), "a1": ("a", 32), "b0": ("b", 16), "b1": ("b", 8)}
NEAR, FAR = ["a0", "a1"], ["b0", "b1"]


def split_behind(mesh: ThreadedMesh, app: Conn, write: str) -> None:
    mesh.cut = {(a, b) for a in NEAR for b in FAR}
    app.send(write.split())
    sleep(0.3)
    mesh.split(NEAR)


def await_doubt(mesh: ThreadedMesh, app: Conn) -> None:
    if not str(answer := app.reply()).startswith("UNCERTAIN"):
        raise SetupError(f"the write got {answer}")
    mesh.settle(NEAR)
    mesh.settle(FAR)


def merge(mesh: ThreadedMesh) -> None:
    mesh.split()
    mesh.settle()
    sleep(3)
