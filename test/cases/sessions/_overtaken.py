"""A write that waits behind its own pipeline on a far node, while its app closes and saves another."""

from typing import Any

from lib.case import SetupError, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site

NODE = "b-0"
Command = tuple[Any, ...]


def far_mesh() -> Sites:
    return Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=300)])


def undone(mesh: Sites, key: str, old: Command, new: Command, read: Command, due: Any, waits: bool = False, next_node: str = NODE) -> str:
    """Says what is left if the old write has undone the new one, and the key has no conflict."""
    first, second = mesh.client(NODE), mesh.client(next_node)
    first.insist("GET", "busy")
    second.insist("GET", "busy")
    first.send(("SET", "busy", 1), ("MGET", "busy", key), old)
    sleep(0.02)
    for _ in range(3 * waits):
        first.reply()
    first.close()
    if isinstance(saved := second(*new), Refusal):
        raise SetupError(saved)
    sleep(1)
    left = second.insist(*read)
    return f"{old[0]} after {new[0]}: {left}, for {due}" if left != due and not second.insist("ATOLL.CONFLICTS", key) else ""
