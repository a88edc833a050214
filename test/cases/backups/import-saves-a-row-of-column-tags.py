"""`atoll import` saves a sheet's row of column tags as a key, and says nothing of it.

Relief groups' sheets often have a row of HXL tags under the header (hxlstandard.org). It describes the columns, and is no data.
Promise: docs/cli.md says that import checks every row, and notes the title lines that it leaves out.
Cause: readCSV (internal/api/sheet/csv.go) took all that is under the header for rows.
The control's sheet has no tags. The names are made up.
"""

from pathlib import Path

from lib.byhand import World, judge

HEADER, TAGS, ROWS = "Clinic,District,Beds\n", "#loc+name,#adm2+name,#capacity+beds\n", "Pier,North,12\nMill,South,30\nSchool,South,8\n"


def test(world: World, control: bool) -> tuple[bool, str]:
    node, _ = world.mesh("ab")
    Path(world.dir, "clinics.csv").write_text(HEADER + ("" if control else TAGS) + ROWS)
    done = node.cli("import", "clinics.csv", "--key-column", "Clinic", "--value-column", "Beds", "--add-prefix", "beds:")
    said, keys = done.stdout + done.stderr, node.ask("KEYS", "beds:*")
    stray = {key: node.ask("GET", key) for key in keys if "#" in key}
    return bool(stray) and "line 2" not in said, f"3 clinics gave {len(keys)} keys; saved with no note: {stray}"


judge(test)
