"""After a cut run, a second one exits with 0 and leaves a part of a list that has expired, with a deadline in the year 8888.

Promise (docs/cli.md): "It exits with 0 only for a whole and true copy"; "If a run is cut off, run it again. Until then, an
unfinished list or stream has a deadline in the year 8888".
Steps: a file has a list of 3,000 that expires in 6 s. Interrupt its import, and run it again after that deadline. In the control
the first run is not interrupted.
Expected: no list. Seen: "Left out 1 key that had expired", exit 0, and some hundred items that stay for 6,800 years.
The same goes for a stream, and for a server's key that has expired or been drained between the runs, with no word at all.
Cause: the mark replaces the true deadline (large.go, withDeadline), and Load's isLive drops the expired key without a look at the mesh.
New since 0.6.0, in which each part had the true deadline.
"""

import json
import signal
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

from lib.byhand import World, judge
from lib.case import ENV, SetupError, need


def test(world: World, control: bool) -> tuple[bool, str]:
    node = world.mesh("ab", "--beacons=false")[0]
    end = int(time.time()) + 6
    expires = datetime.fromtimestamp(end, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    rows = [dict(key="offers", value=str(i), atoll_type="list", atoll_member=str(i), atoll_expires=expires) for i in range(3000)]
    path = Path(world.dir, "list.jsonl")
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    command = [world.binary, "import", str(path), "--rate", "1000", "--resp", node.addr]
    first = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=ENV)
    world.others.append(first)
    need(30, "the first run wrote nothing", lambda: node.ask("LLEN", "offers"))
    if not control:
        first.send_signal(signal.SIGINT)
    if bool(first.wait(60)) == control:
        raise SetupError(f"the first run gave exit {first.returncode}")
    time.sleep(max(0, end + 1.5 - time.time()))
    second = node.cli("import", str(path))
    length, ttl = node.ask("LLEN", "offers"), node.ask("TTL", "offers")
    return length > 0 and second.returncode == 0, f"{length} items, TTL {ttl}; exit {second.returncode}, {second.stdout.strip()!r}"


judge(test)
