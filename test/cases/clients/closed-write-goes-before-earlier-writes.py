#!/usr/bin/env python3
"""A write runs even if its client closes (A9), takes effect once or never (A4), and a key's writes have one real-time order (A5).

Trigger: plain use, with no fault. A pooled connection rests. Meanwhile another connection of its machine saves five INCRs, or a SET, and
gets the replies. A second later the first connection sends a write and closes without the reply, as a cancelled call or an exiting
app does. The write is put before those that had ended a second before it was sent: after 0 + 5, SET 100 leaves 105, a value that no
order gives; DEL leaves the counter at 5; and a SET of text is dropped. An aborted HTTP request on a kept connection does the same.
Cause: internal/api/server/gone.go, conn.overtaken and beneathRivals take every write since sending.quietSince for one that got ahead. That
is the time of the connection's last *reply*, however old, though the kernel knows when the request came and that no packet was lost.
It showed in every run. (Known issues list only increments that really get ahead.)
Usage: python3 FILE ATOLL_BINARY [--control]    (the control closes in the same way, but sends a PING just before its write)
"""

from typing import Any

from lib.case import SetupError, run, sleep
from lib.resp import Conn, Refusal, encode
from lib.up import Mesh, site


def main(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary, dict(sites=[site("a", 64, 32, 16)])) as m:
        other, wrong = m.conn("a-1"), []

        def ping(pooled: Conn, port: str) -> None:
            pooled.sock.sendall(encode("PING") if port == "resp" else b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
            pooled.sock.recv(4096)

        def attempt(port: str, key: str, earlier: list[tuple[Any, ...]], request: bytes, expected: str | None) -> None:
            other("SET", key, 0)
            pooled = Conn(m.nodes["a-1"][port])
            ping(pooled, port)
            sleep(0.1)
            if any(isinstance(other(*words), Refusal) for words in earlier):
                raise SetupError("an earlier write was refused")
            sleep(1)
            if control:
                ping(pooled, port)
            pooled.sock.sendall(request)
            pooled.close()
            sleep(1)
            if (value := other("GET", key)) != expected:
                wrong.append(f"{key}: {value!r}, not {expected!r}")

        attempt("resp", "recount", [("INCR", "recount")] * 5, encode("SET", "recount", 100), "100")
        attempt("resp", "deleted", [("INCR", "deleted")] * 5, encode("DEL", "deleted"), None)
        attempt("resp", "text", [("SET", "text", "old")], encode("SET", "text", "new"), "new")
        attempt("http", "put", [("INCR", "put")] * 5, b"PUT /v1/keys/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: 3\r\n\r\n100", "100")
        return bool(wrong), f"{len(wrong)} of 4 closed writes went before writes that had been confirmed 1 s earlier: {wrong}"


run(main)
