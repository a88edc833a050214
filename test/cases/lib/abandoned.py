"""An app that gives up on `SET key old`, and then saves `new` on another connection."""

import socket
import time

from lib.case import SetupError
from lib.resp import Conn, encode
from lib.up import Mesh

NODE = "a-2"
PLAN = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])


def hold_in_proxy(key: str) -> bytes:
    """Gives all that a proxy has read from the app, up to its close."""
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        with socket.create_connection(proxy.getsockname()) as app:
            app.sendall(encode("SET", key, "old"))
        with proxy.accept()[0] as accepted:
            return accepted.makefile("rb").read()


def pass_on(onward: Conn, held: bytes) -> bytes:
    """Passes the close on as a half-close, as docker-proxy and socat do. Gives what the node sends back."""
    onward.sock.send(held, socket.MSG_MORE)
    onward.sock.shutdown(socket.SHUT_WR)
    return onward.file.read()


def save_next(app: Conn, key: str) -> None:
    if (reply := app("SET", key, "new")) != "OK":
        raise SetupError(reply)


def verdict(m: Mesh, keys: list[str]) -> tuple[bool, str]:
    time.sleep(1)
    lost = m.ask(NODE, "MGET", *keys).count("old")
    return lost > 0, f"abandoned writes replaced {lost} of {len(keys)} saved ones"
