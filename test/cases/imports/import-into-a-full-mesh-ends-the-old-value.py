"""An import that the mesh has no room for removes the values that it was to replace.

Promise (docs/cli.md): an import removes nothing before it knows that the replacement will be accepted.
Steps: a mesh with room for 8 MiB has a small stream, a list, a hash and a string. For each, a server has a collection of 12 MB
under that name. Import each server. The control's mesh has room for 256 MiB.
Expected: exit 1, and the old members are still there. Seen: the key has only a part of the new value.
"""

from _source import Source
from lib.byhand import World, judge

TEXT = "x" * 6000
KINDS = {  # how to add, how to read, and how the server adds
    "stream": (["XADD", "k", "*", "f"], ["XRANGE", "k", "-", "+"], lambda n: ["XADD", "k", "*", n, TEXT]),
    "string": (["SET", "k"], ["MGET", "k"], lambda n: ["HSET", "k", n, TEXT]),
    "list": (["RPUSH", "k"], ["LRANGE", "k", -1, -1], lambda n: ["RPUSH", "k", TEXT]),
    "hash": (["HSET", "k", "f"], ["HGET", "k", "f"], lambda n: ["HSET", "k", n, TEXT]),
}


def test(world: World, control: bool) -> tuple[bool, str]:
    wrong = []
    for names, (kind, (add, read, fill)) in zip(["ab", "cd", "ef", "gh"], KINDS.items()):
        node, source = world.mesh(names, "--beacons=false", "--max-store-mib", "256" if control else "8")[0], Source(world)
        node.ask(*add, "present")
        source.fill([fill(n) for n in range(2000)])
        code = node.cli("import", source.url).returncode
        if (code, "present" in str(node.ask(*read))) != ((0, False) if control else (1, True)):
            wrong.append(f"the {kind}, with exit {code}")
    return bool(wrong), f"the wrong ones: {wrong}"


judge(test)
