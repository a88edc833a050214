"""What every case needs: waiting, ports and a verdict."""

import os
import signal
import socket
import sys
import time
from collections.abc import Callable


CONTROL = "--control" in sys.argv
ENV = {k: v for k, v in os.environ.items() if not k.startswith("ATOLL_")}
now, sleep = time.monotonic, time.sleep


class SetupError(Exception):
    """The scene could not be set, so nothing was shown either way."""


def within(seconds, condition, every=0.1):
    end = now() + seconds
    while not condition():
        if now() > end:
            return False
        sleep(every)
    return True


def need(seconds, complaint, condition, every=0.1):
    if not within(seconds, condition, every):
        raise SetupError(complaint)


def until(what, condition, patience=30):
    need(patience, "no " + what, condition, every=0.05)


def eventually(what, check, within=30):
    """Gives the first true result of check, which may meet a node that is down."""
    deadline = time.monotonic() + within
    while time.monotonic() < deadline:
        try:
            if result := check():
                return result
        except OSError:
            pass
        time.sleep(0.05)
    raise SetupError("timed out waiting for " + what)


def free_port(taken: set[int] = set()) -> int:
    for port in range(21000 + os.getpid() % 90 * 100, 32000):
        try:
            with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
                tcp.bind(("127.0.0.1", port))
                udp.bind(("127.0.0.1", port))
        except OSError:
            continue
        if port not in taken:
            taken.add(port)
            return port
    raise SetupError("no free port")


def conclude(test: Callable[[], tuple[bool, str]]) -> None:
    """Runs the case and exits. test gives whether the promise was broken, and a line that says so."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        broken, line = test()
    except Exception as error:
        print(f"SET-UP FAILED: {error!r}")
        sys.exit(2)
    print(("BROKEN: " if broken else "HELD: ") + line)
    sys.exit(1 if broken else 0)


def run(test: Callable[[str, bool], tuple[bool, str]]) -> None:
    """As conclude, for a test that takes the program and whether this is the control."""
    conclude(lambda: test(sys.argv[1], CONTROL))
