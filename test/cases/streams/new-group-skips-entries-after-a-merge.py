"""A group that was made anew at 0 in a split never delivers most of its entries.

Promises: A81, B8.
Trigger: one split. The south reads one entry through a group. Later the north destroys the group, creates it
at 0 to go through the stream again, and reads the first entry. After the merge the group has nothing
more to deliver. XGROUP SETID 0 is undone in the same way. And if the south creates a group at $, and the
north later creates it at 0, the entries between are delivered on neither side, ever.
Cause: move in internal/data/stream/groups.go deletes the group's marks, but a mark starts with record.Lasting,
so in withoutNeedless (internal/data/record/row.go) the other side's beats that delete and any lower mark.
Fix: give a group a generation that CREATE and SETID raise, and put it in the names of its marks.
It showed in every run. In the control the south does nothing.
"""

from lib.islands import Islands
from lib.byhand import judge

ENTRIES = list("123456")


def test(world, control):
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    got = {"remade": [], "rewound": [], "both": []}

    def read(app, key, count):
        reply = app("XREADGROUP", "GROUP", "g", "worker", "COUNT", count, "STREAMS", key, ">")
        return [fields[1] for _, fields in reply[0][1]] if reply else []

    for key in got:
        for value in ENTRIES:
            north("XADD", key, "*", "v", value)
        if key != "both":
            north("XGROUP", "CREATE", key, "g", 0)
            read(north, key, 5)
    mesh.arrange("ns")
    mesh.arrange("n", "s")
    if not control:
        got["remade"] += read(south, "remade", 1)
        got["rewound"] += read(south, "rewound", 1)
        south("XGROUP", "CREATE", "both", "g", "$")
    north("XGROUP", "DESTROY", "remade", "g")
    north("XGROUP", "CREATE", "remade", "g", 0)
    north("XGROUP", "SETID", "rewound", "g", 0)
    north("XGROUP", "CREATE", "both", "g", 0)
    for key in got:
        got[key] += read(north, key, 1)
    mesh.heal()
    skipped = {key: sorted(set(ENTRIES) - set(got[key] + read(north, key, 100))) for key in got}
    return any(skipped.values()), f"expected each group that was set to 0 to deliver all six entries; they skipped {skipped}"


judge(test)
