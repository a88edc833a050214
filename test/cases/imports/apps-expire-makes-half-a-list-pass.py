"""An app's EXPIRE wipes the mark of an unfinished list, so a second run with --keep-existing passes a part with exit 0.

Promise (docs/cli.md): "It exits with 0 only for a whole and true copy".
Steps: as in apps-expire-makes-half-an-import-pass, with a list in the place of the stream.
Expected: 5,001 items, or exit 1. Seen: exit 0, and some hundred items.
Cause: without its mark, a list's first part looks like what RPOP leaves of the whole.
"""

import signal
import subprocess

from _source import Source
from lib.byhand import World, judge
from lib.case import ENV, SetupError, need


def test(world: World, control: bool) -> tuple[bool, str]:
    node, source = world.mesh("ab", "--beacons=false")[0], Source(world)
    source.fill([("RPUSH", "log", i) for i in range(5000)])
    command = "import", source.url, "--keep-existing"
    first = subprocess.Popen([world.binary, *command, "--rate", "1000", "--resp", node.addr], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=ENV)
    world.others.append(first)
    need(30, "the first run wrote nothing", lambda: node.ask("LLEN", "log"))
    first.send_signal(signal.SIGINT)
    if not first.wait(60):
        raise SetupError("the first run was not cut short")
    node.ask("RPUSH", "log", "app")
    if not control:
        node.ask("EXPIRE", "log", 86400)
    second = node.cli(*command)
    items = node.ask("LLEN", "log")
    return second.returncode == 0 and items != 5001, f"{items} of 5001 items; exit {second.returncode}"


judge(test)
