"""A DEL from a client that closes its sending side also removes what the other island added to the set or stream.

Promises: A68, A75, A76 (a DEL removes only what its island had seen). A fix caused it; 0.4.0 holds.
Trigger: in a split, the south adds to a set and a stream. An app in the north adds to them too, and half a second
later a script there deletes them, as `echo DEL k | nc -N` does. After the merge the south's saved adds are
only conflicts, beside the stream's inner rows ("tail", "run ..."), and no reader gets its entry.
Cause: sequencer.spares sets Op.KeepsRows, so State.apply skips clear and leaves a string's delete,
which beats all earlier adds. replaceable (hidden_rows.go) sets the same flag for a parted set.
In the control the script closes after the reply.
"""

import socket

from lib.islands import Islands
from lib.byhand import World, judge
from lib.case import SetupError, sleep
from lib.resp import Conn


def test(world: World, control: bool) -> tuple[bool, str]:
    mesh = Islands(world)
    north, south = mesh.app("n"), mesh.app("s")
    sleep(3)  # for the feature level to rise
    mesh.arrange("n", "s")
    for key, add in ("set", ("SADD", "set")), ("stream", ("XADD", "stream", "*", "from")):
        south(*add, "south")
        north(*add, "north")
        sleep(0.5)
        script = Conn(mesh.of("n")[-1].resp)
        script.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, not control)  # the close goes with the command
        script.send(("DEL", key))
        if not control:
            script.sock.shutdown(socket.SHUT_WR)
        if (reply := script.reply()) != 1:
            raise SetupError(f"DEL got {reply}")
        script.close()
    mesh.heal()
    members, entries = south("SMEMBERS", "set"), [e[1][1] for e in south("XRANGE", "stream", "-", "+")]
    return not members == entries == ["south"], f"expected the south's add in both; the set has {members}, and the stream {entries}"


judge(test)
