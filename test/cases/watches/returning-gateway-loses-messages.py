#!/usr/bin/env python3
"""A change of route loses no message, while the host stays and no link fails.

Trigger: a site's best keeper returns, and becomes its gateway. Messages go into the site, out of it and within it meanwhile.
Cause: island/pubsub. The old gateway forgot its children's subscriptions at once, while messages were on the radio.
It showed at every return.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the keeper stays up)
"""

from contextlib import suppress
from threading import Event, Thread

from lib.case import run, sleep
from lib.up import Mesh, radio, site


def listen(mesh: Mesh, node: str) -> list[str]:
    subscriber, heard = mesh.conn(node, 120), []
    subscriber("SUBSCRIBE", "alerts")

    def hear() -> None:
        with suppress(OSError):
            while True:
                heard.append(subscriber.reply()[2])

    Thread(target=hear, daemon=True).start()
    return heard


def publish(mesh: Mesh, node: str, name: str, stop: Event, sent: list[str]) -> None:
    publisher = mesh.conn(node)
    while not stop.is_set():
        text = f"{name} {len(sent)}"
        if isinstance(publisher("PUBLISH", "alerts", text), int):
            sent.append(text)
        sleep(0.001)


def test(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary, dict(sites=[site("a", 64, 48, 8), site("b", 32, 16, 4)], links=[radio("ab")])) as mesh:
        heard, sent = [listen(mesh, node) for node in ("a-2", "b-1", "b-2")], {}
        for turn in range(2):
            if not control:
                mesh.fault("kill", node="b-0")
            sleep(4)
            stop, threads = Event(), []
            for i, node in enumerate(("a-2", "a-2", "b-1", "b-2")):
                name = f"{turn}.{i}"
                threads.append(Thread(target=publish, args=(mesh, node, name, stop, sent.setdefault(name, []))))
                threads[-1].start()
            if not control:
                mesh.fault("start", node="b-0", disk="kept")
            sleep(8)
            stop.set()
            for thread in threads:
                thread.join()
            sleep(2)
        lost = sum(len(set(texts) - set(got)) for got in heard for texts in sent.values())
        wrong = sum([t for t in got if t.startswith(name + " ")] != texts for got in heard for name, texts in sent.items())
        total = len(heard) * sum(map(len, sent.values()))
        return wrong > 0, f"{lost} of {total} deliveries were lost; {wrong} sequences differed from their publisher's"


run(test)
