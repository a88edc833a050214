"""An app's EXPIRE wipes the mark of an unfinished stream, so a second run with --keep-existing passes a part with exit 0.

Promise (docs/cli.md): "It exits with 0 only for a whole and true copy"; "If a run is cut off, run it again".
Steps: import a server's stream of 5,000 with a group, with --keep-existing, and interrupt that. An app does its usual XADD and
EXPIRE on the key. Run the import again. The control's app sends only the XADD.
Expected: 5,001 entries and the group, or exit 1. Seen: exit 0, some hundred entries and no group. The note is the one that any
whole stream gets.
"""

import signal
import subprocess

from _source import Source
from lib.byhand import World, judge
from lib.case import ENV, SetupError, need


def test(world: World, control: bool) -> tuple[bool, str]:
    node, source = world.mesh("ab", "--beacons=false")[0], Source(world)
    source.fill([("XADD", "log", "*", "n", i) for i in range(5000)] + [("XGROUP", "CREATE", "log", "crew", 0)])
    command = "import", source.url, "--keep-existing"
    first = subprocess.Popen([world.binary, *command, "--rate", "1000", "--resp", node.addr], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=ENV)
    world.others.append(first)
    need(30, "the first run wrote nothing", lambda: node.ask("XLEN", "log"))
    first.send_signal(signal.SIGINT)
    if not first.wait(60):
        raise SetupError("the first run was not cut short")
    node.ask("XADD", "log", "*", "n", "app")
    if not control:
        node.ask("EXPIRE", "log", 86400)
    second = node.cli(*command)
    entries, groups = node.ask("XLEN", "log"), len(node.ask("XINFO", "GROUPS", "log"))
    return second.returncode == 0 and (entries, groups) != (5001, 1), f"{entries} of 5001 entries, {groups} groups; exit {second.returncode}"


judge(test)
