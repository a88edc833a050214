#!/usr/bin/env python3
"""Two hosts save writes side by side although a path joins the sites throughout.

A spare path comes up, and then the radio fails. The spare has a round trip of 1.6 s. In the control it has 100 ms.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import threading

from lib.case import CONTROL, conclude, now, sleep
from lib.up import Sites, radio, site


def test():
    links = [radio("ab"), radio("ab2", rtt=100 if CONTROL else 1600, up=False)]
    with Sites([site("a", 64, 32, 16), site("b", 8, 8, 8)], links) as mesh:
        sleep(6)
        won, hosts, end = {"a-2": set(), "b-0": set()}, set(), now() + 12

        def claim(node):
            """Both sides try for the same new lock every 100 ms."""
            client = mesh.client(node)
            while now() < end:
                locks = [f"lock:{int(now() * 10) - back}" for back in range(3)]
                for lock in locks:
                    client.send(["SET", lock, node, "NX"])
                won[node].update(lock for lock in locks if client.reply() == "OK")
                if isinstance(receipt := client("ATOLL.RECEIPT"), list):
                    hosts.add(receipt[3])
                sleep(0.02)

        threads = [threading.Thread(target=claim, args=[node], daemon=True) for node in won]
        for thread in threads:
            thread.start()
        sleep(1)
        mesh.fault("link", name="ab2", up=True)
        mesh.fault("link", name="ab", up=False)
        for thread in threads:
            thread.join()
        both = won["a-2"] & won["b-0"]
        return both or len(hosts) > 1, f"writes were saved by the hosts {sorted(hosts)}, and both sides won {len(both)} of the same locks"


if __name__ == "__main__":
    conclude(test)
