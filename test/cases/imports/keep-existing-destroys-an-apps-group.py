"""A second run with --keep-existing destroys a group that an app has made on the unfinished stream, and exits with 0.

Promise (docs/cli.md): --keep-existing leaves what apps have written; "If a run is cut off, run it again".
Steps: import a server's stream of 5,000 with --keep-existing, and interrupt that. A worker makes its group, as at each start, and
takes 10 entries. Run the import again. The control's app also adds an entry.
Expected: the whole stream, and the group with its 10 pending entries. Seen: exit 0 with no note, and the worker gets NOGROUP.
Cause: importer.begin (large.go) spares an unfinished stream only if it has been added to. The group's rows count as old.others,
so the first part is sent with WHOLE, which deletes the key.
New since 0.6.0, which kept the group, but left the stream unfinished.
"""

import signal
import subprocess

from _source import Source
from lib.byhand import World, judge
from lib.case import ENV, SetupError, need


def test(world: World, control: bool) -> tuple[bool, str]:
    node, source = world.mesh("ab", "--beacons=false")[0], Source(world)
    source.fill([("XADD", "log", "*", "n", i) for i in range(5000)])
    command = "import", source.url, "--keep-existing"
    first = subprocess.Popen([world.binary, *command, "--rate", "1000", "--resp", node.addr], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=ENV)
    world.others.append(first)
    need(30, "the first run wrote too little", lambda: node.ask("XLEN", "log") >= 10)
    first.send_signal(signal.SIGINT)
    if not first.wait(60):
        raise SetupError("the first run was not cut short")
    node.ask("XGROUP", "CREATE", "log", "crew", 0)
    node.ask("XREADGROUP", "GROUP", "crew", "worker", "COUNT", 10, "STREAMS", "log", ">")
    if control:
        node.ask("XADD", "log", "*", "n", "app")
    second = node.cli(*command)
    pending = node.once("XPENDING", "log", "crew")
    return pending[0] != 10, f"XPENDING gives {pending}; {node.ask('XLEN', 'log')} entries; exit {second.returncode}, {(second.stdout + second.stderr).strip()!r}"


judge(test)
