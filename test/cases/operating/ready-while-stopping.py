#!/usr/bin/env python3
"""/readyz gives 200 only if the node serves reads.

Usage: python3 FILE ATOLL_BINARY [--control]. The control sends no SIGTERM.
"""

import time
import urllib.request

from lib.byhand import judge
from lib.case import SetupError
from lib.resp import Conn


def main(world, control):
    a, b, c = world.mesh("abc")
    a.ask("SET", "beds", "12")
    time.sleep(0.5)

    def get(path):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:%d%s" % (a.http, path), timeout=3) as reply:
                return reply.status
        except urllib.error.HTTPError as error:
            return error.code
        except OSError:
            return None

    def app_port_open():
        try:
            Conn(a.resp).close()
            return True
        except OSError:
            return False

    if get("/v1/keys/beds") != 200:
        raise SetupError("cannot read over HTTP")
    if not control:
        a.process.terminate()
    lies, end = [], time.time() + 1.5
    while time.time() < end:
        read, port = get("/v1/keys/beds"), app_port_open()
        if read != 200 and not port and get("/readyz") == 200:
            lies.append((time.time(), read))
        time.sleep(0.01)
    if not lies:
        return False, "/readyz agreed with the reads"
    return True, "/readyz gave 200 %d times over %.2f s, each after an HTTP read got %s and the app port refused" % (
        len(lies),
        lies[-1][0] - lies[0][0],
        lies[0][1],
    )


judge(main, http=True)
