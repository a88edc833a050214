"""Earlier releases of the program, and the upgrade of a site."""

import signal
from pathlib import Path

from lib.byhand import Node, World, settle
from lib.case import SetupError

LAST = "0.5.0"


def release(version: str = LAST) -> str:
    binary = Path(__file__).resolve().parents[3] / "bin" / f"atoll-{version}"
    if not binary.exists():
        raise SetupError(f"{binary} is missing; run test/cases/build-releases")
    return str(binary)


def install(binary: str, site: list[Node], stop: int = signal.SIGTERM) -> None:
    """Restarts some nodes together, on another program."""
    for node in site:
        if node.process and node.process.poll() is None:
            node.process.send_signal(stop)
    for node in site:
        if node.process:
            node.process.wait(30)
        node.binary = binary
        node.start()


def upgrade(world: World, site: list[Node], joins: list[Node] | None = None) -> None:
    """Upgrades a site, and waits until it is one island with the nodes that it joins."""
    install(world.binary, site)
    settle(site + (joins or []))
