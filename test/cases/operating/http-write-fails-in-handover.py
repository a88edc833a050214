#!/usr/bin/env python3
"""While the host restarts politely, HTTP writes to a busy key on other nodes get 503.

The requests have no token. In the control the same writers use the Redis protocol.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import http.client
import sys
import threading

from lib.byhand import World, settle
from lib.case import CONTROL, conclude, sleep
from lib.resp import Conn


def test():
    with World(sys.argv[1], http=True) as world:
        nodes = world.mesh("abcde")
        done, refused, saved = threading.Event(), [], []

        def app(node):
            plain, web = Conn(node.resp), http.client.HTTPConnection("127.0.0.1", node.http)
            while not done.wait(0.005):
                if CONTROL:
                    reply = plain("SET", "beds", "1")
                else:
                    web.request("PUT", "/v1/keys/beds", "1")
                    reply = web.getresponse().read().decode().strip() or "OK"
                (saved if reply == "OK" else refused).append(reply)

        apps = [threading.Thread(target=app, args=(node,), daemon=True) for node in nodes[1:] * 3]
        for a in apps:
            a.start()
        for _ in range(3):
            nodes[0].stop()
            sleep(0.5)
            nodes[0].start()
            settle(nodes)
            sleep(1)
        done.set()
        for a in apps:
            a.join()
        return bool(refused), f"{len(saved)} writes on other nodes were saved, and {len(refused)} failed: {set(refused)}"


if __name__ == "__main__":
    conclude(test)
