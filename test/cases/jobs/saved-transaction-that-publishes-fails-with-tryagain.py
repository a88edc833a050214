"""A saved transaction that publishes fails with TRYAGAIN in a stock library. An app that does as the manual says counts twice.

Promise (docs/commands.md; A3): TRYAGAIN means "The write was refused, and will never take effect. Pause, and send it again."
Also: "A transaction is one write", and if a command "gets another error that Redis would not give, none takes effect".

Steps: twenty go-redis clients at their defaults, 100 ms from the host, loop on TxPipelined(INCR of a new key, PUBLISH). They
repeat a call only if its error starts with TRYAGAIN. Their site is cut off once, and comes back. Each confirmed key is read.

Expected: 1. Seen: about half of the clients have a key that is 2. No connection is lost.

Cause (read): a transaction's messages go once it is saved (internal/api/server/publish_inside.go). If the link fails in that
round trip, `wordAnswer` (publish.go) puts "TRYAGAIN this node has no host" in the PUBLISH's place, in the reply of the saved
EXEC. go-redis gives the first command's error that it finds as the whole call's. `scriptReply` guards scripts against just
this. A message may be lost, so that place could have 0, as it has in a repeat.

In the control the transaction has no PUBLISH. It needs Go, and main.go in the folder of this name.
"""

import subprocess
from pathlib import Path

import lib.case
from lib.case import SetupError, run, sleep
from lib.up import Client, SteadySites, radio, site


def test(binary, control):
    with SteadySites(binary, [site("a", 64, 32), site("b", 16, 8)], [radio("ab", 100)]) as mesh:
        program, source = mesh.dir / "app", Path(__file__).resolve().with_suffix("") / "main.go"
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=Path(lib.case.__file__).parents[3], check=True, timeout=200)
        with open(mesh.dir / "keys", "w") as keys, subprocess.Popen([program, mesh.nodes["b-1"]["resp"], "quiet" if control else "publish"], stdout=keys) as app:
            sleep(2)
            mesh.split("b")
            app.wait(60)
        mesh.fault("heal")
        mesh.settle(list(mesh.nodes))
        reader, confirmed = Client(mesh.nodes["b-1"]["resp"]), (mesh.dir / "keys").read_text().split()
        if not confirmed:
            raise SetupError("no call succeeded")
        counts = [n for i in range(0, len(confirmed), 500) for n in reader.insist("MGET", *confirmed[i : i + 500])]
        wrong = [n for n in counts if n != "1"]
        return bool(wrong), f"{len(wrong)} of {len(counts)} calls counted other than once: {wrong[:12]}"


run(test)
