"""A row that a shell has added to a UTF-16 file is saved as Chinese text in the row before, if it ends with an accent.

Promises: O37, O39 (an import saves values as written, or nothing).
Cause: sheet.refusingAppended asks that the last two bytes be valid UTF-8 alone, and they can start within a character.
The import exits with 0, and notes only that the file may be cut short.
--control adds a row with no accent.
"""

from pathlib import Path

from lib.byhand import World, judge


def test(world: World, control: bool) -> tuple[bool, str]:
    node = world.mesh("ab")[0]
    added = "\ndepots,cafes\n" if control else "\ndepots,café\n"
    Path(world.dir, "beds.csv").write_bytes("key,value\r\nbeds,12".encode("utf-16") + added.encode())
    done, value = node.cli("import", "beds.csv"), node.ask("GET", "beds")
    return value not in (None, "12"), f"expected 12 or a refusal; import exited {done.returncode} and saved {value!a}"


judge(test)
