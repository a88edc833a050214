"""Connections in the Redis protocol. They never send anything again."""

import asyncio
import socket
from typing import Any


class Refusal(str):
    """An error reply."""


def encode(*words: Any, encoding: str = "utf-8") -> bytes:
    parts = [w if isinstance(w, bytes) else str(w).encode(encoding, "surrogateescape") for w in words]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(p), p) for p in parts)


def as_map(flat):
    return dict(zip(flat[::2], flat[1::2]))


def fields(reply):
    return {} if isinstance(reply, Refusal) else as_map(reply)


class Conn:
    """Connects to a loopback port, to "HOST:PORT", or to a pair of the two."""

    encoding, nagle = "utf-8", False

    def __init__(self, address: int | str | tuple[str, int], timeout: float = 10) -> None:
        if isinstance(address, int):
            address = "127.0.0.1", address
        host, port = address.rsplit(":", 1) if isinstance(address, str) else address
        self.sock = socket.create_connection((host, int(port)), timeout)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, not self.nagle)
        self.file = self.sock.makefile("rb")

    def send(self, *commands: Any) -> None:
        self.sock.sendall(b"".join(encode(*c, encoding=self.encoding) for c in commands))

    def value(self, raw: bytes) -> Any:
        return raw.decode(self.encoding, "surrogateescape")

    def reply(self) -> Any:
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2].decode(self.encoding, "surrogateescape")
        if kind in b"+-:":
            return {b"+": str, b"-": Refusal, b":": int}[kind](rest)
        if kind == b"_" or rest == "-1":
            return None
        if kind in b"$=":
            return self.value(self.file.read(int(rest) + 2)[:-2])
        return [self.reply() for _ in range(int(rest) * (2 if kind == b"%" else 1))]

    def pipeline(self, commands: Any) -> list[Any]:
        self.send(*commands)
        return [self.reply() for _ in commands]

    def __call__(self, *words: Any) -> Any:
        self.send(words)
        return self.reply()

    def close(self) -> None:
        self.file.close()
        self.sock.close()


class AsyncConn:
    """For asyncio, with text only."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    def send(self, *commands: tuple[Any, ...]) -> None:
        self.writer.write("".join(f"*{len(c)}\r\n" + "".join(f"${len(str(w))}\r\n{w}\r\n" for w in c) for c in commands).encode())

    async def reply(self) -> Any:
        line = (await self.reader.readuntil(b"\r\n"))[:-2].decode()
        kind, rest = line[0], line[1:]
        if kind in "+-:":
            return {"+": str, "-": Refusal, ":": int}[kind](rest)
        if rest == "-1":
            return None
        if kind == "$":
            return (await self.reader.readexactly(int(rest) + 2))[:-2].decode()
        return [await self.reply() for _ in range(int(rest))]

    async def __call__(self, *words: Any) -> Any:
        self.send(words)
        return await self.reply()
