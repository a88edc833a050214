"""If a second split cuts a merge short, XREAD gives one connection's newer entry before its older one (A6, A76).

Trigger: the far site's app adds an entry in a split, and another under the common host, before the merge has brought the first.
Cause: the second goes into a run that waits (internal/data/stream/waiting.go). lacksEntries counts only the records that are in
reach, so after the cut the host joins that run, and its readers pass it. The first entry follows at the next heal.
The control has no second split.
"""

from lib.merging import Merging
from lib.case import run, sleep


def test(_: str, control: bool) -> tuple[bool, str]:
    with Merging() as mesh:
        writer, reader, got, last = mesh.client("b-1"), mesh.client("a-1"), [], ["0"]

        def follow() -> None:
            for _, entries in reader.insist("XREAD", "STREAMS", "log", last[0]) or []:
                got.extend(fields[1] for _, fields in entries)
                last[0] = entries[-1][0]

        writer.insist("XADD", "log", "*", "n", 1)
        mesh.part()
        writer.insist("XADD", "log", "*", "n", 2)
        mesh.meet()
        writer.insist("XADD", "log", "*", "n", 3)
        if not control:
            mesh.split("b")
            sleep(4)
            reader.insist("XADD", "log", "*", "n", "near")
            follow()
            mesh.fault("heal")
            mesh.agree()
        mesh.merged()
        follow()
        return [n for n in got if n != "near"] != ["1", "2", "3"], f"one connection added 1, 2 and 3, and the reader got {got}"


run(test)
