"""A Go app sets a key that is a stock, and its node gets no answer."""

import subprocess

from _gocalls import App
from lib.byhand import World, split
from lib.case import sleep


def set_a_stock(world: World, control: bool, job: str) -> tuple[bool, str]:
    a, _, c = world.mesh("abc", "--beacons=false")
    a.ask("ATOLL.STOCK", "beds", "", 12)
    app = App(world, job, c.addr)
    split()  # makes the chain
    if not control:
        subprocess.run(["nft", f"add rule ip cut in udp dport {c.mesh} drop"], check=True)
    app.begin()
    sleep(3)
    split()
    result = app.line("result")
    sleep(2)
    value, history = a.ask("GET", "beds"), a.ask("ATOLL.CONFLICTS", "beds")
    return result == "result <nil>" and value != "99" and not history, f"Set(beds, 99) gave {result[:70]!r}; the key is {value}, and its history {history}"
