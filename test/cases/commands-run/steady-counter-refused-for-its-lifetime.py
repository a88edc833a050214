#!/usr/bin/env python3
"""After its app or its node restarts, a client that counts steadily must have its increments saved again within 5 s.

Every 50 ms the app sends 20 increments and does not wait for the replies, as a Node app does from a timer. It resends nothing.
After 12 s of that the app is restarted, with one batch unanswered. Then, on other keys, the node gets a polite restart.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the app pauses for 3 s before each restart)
"""

import signal
import threading
import time
from contextlib import suppress

from lib.case import SetupError, need
from lib.disk import Conn, Mesh, Node, main
from lib.resp import Refusal

EACH, TICK, LIFE = 20, 0.05, 12


def batch(name: str) -> bytes:
    keys = [f"{name}:ward:{i}" for i in range(EACH)]
    return "".join(f"*2\r\n$4\r\nINCR\r\n${len(k)}\r\n{k}\r\n" for k in keys).encode()


def count(conn: Conn, name: str, seconds: float) -> list[tuple[float, object]]:
    """Gives each reply, with its time."""
    began, replies, ticks = time.monotonic(), [], int(seconds / TICK)

    def read() -> None:
        with suppress(OSError):
            for _ in range(ticks * EACH):
                reply = conn.reply()
                replies.append((time.monotonic() - began, reply))

    reader = threading.Thread(target=read)
    reader.start()
    with suppress(OSError):
        for _ in range(ticks):
            conn.sock.sendall(batch(name))
            time.sleep(TICK)
    reader.join()
    return replies


def outage(node: Node, name: str, control: bool) -> tuple[float, int]:
    conn = Conn(node.port)
    if any(isinstance(reply, Refusal) for _, reply in count(conn, name, LIFE)):
        raise SetupError("increments were refused before the restart")
    time.sleep(3 * control)
    if name == "app":
        conn.sock.sendall(batch(name))
    else:
        stop = threading.Timer(0.2, node.stop, (signal.SIGTERM,))
        stop.start()
        count(conn, name, 1)
        stop.join()
        node.start()
        need(20, "the node did not come back", lambda: node.do("SET", "ready", 1) == "OK")
    conn.close()
    time.sleep(1)
    replies = count(Conn(node.port), name, LIFE + 4)
    return next((at for at, reply in replies if isinstance(reply, int)), replies[-1][0]), sum("w:resent" in str(reply) for _, reply in replies)


def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    nodes = [mesh.add(name, ram) for name, ram in zip("abc", (16, 12, 8))]
    mesh.found(nodes[0])
    for node in nodes:
        node.start()
    need(20, "the mesh did not start", lambda: nodes[2].do("SET", "ready", 1) == "OK")
    time.sleep(2)
    found = {name: outage(nodes[2], name, control) for name in ("app", "node")}
    said = [f"after the {name}'s restart none was saved for {wait:.1f} s, and {n} got w:resent" for name, (wait, n) in found.items()]
    return any(wait > 5 for wait, _ in found.values()), "; ".join(said)


main(test)
