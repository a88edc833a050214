"""The load of the cases in which a link is too thin for the feed."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from lib.up import Sites


@contextmanager
def wide_feed(mesh: Sites, node: str) -> Iterator[None]:
    """Writes about 2 Mbit/s through a node, to keys that do not repeat."""
    done = threading.Event()

    def load() -> None:
        client = mesh.client(node)
        while not done.wait(0.04):
            client("SET", os.urandom(8).hex(), os.urandom(6000).hex())

    loader = threading.Thread(target=load)
    loader.start()
    try:
        yield
    finally:
        done.set()
        loader.join()
