#!/usr/bin/env python3
"""An HTTP listing must end, and give every key, when each page's cursor goes to any node.

3,000 keys under a prefix are deleted, and 10 later ones stay. The pages are asked of two nodes in turn.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control asks one node)
"""

import json
import time
import urllib.parse
import urllib.request

from lib.case import SetupError, run
from lib.resp import Refusal
from lib.up import Mesh


def main(binary, control):
    plan = dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 8], lan=dict(rtt="1ms", mbit=300))])
    with Mesh(binary, plan, "--direct") as m:
        c, keys = m.conn("a-0"), [f"job:{i:05}" for i in range(3010)]
        replies = c.pipeline([("SET", k, "x") for k in keys]) + c.pipeline([("DEL", k) for k in keys[:3000]])
        if any(isinstance(r, Refusal) for r in replies):
            raise SetupError("a write was refused")
        time.sleep(2.5)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        got, cursor = [], ""
        for page in range(1, 1001):
            node = "a-0" if control else f"a-{page % 2}"
            query = urllib.parse.urlencode(dict(prefix="job:", cursor=cursor))
            with opener.open(f"http://{m.nodes[node]['http']}/v1/keys?{query}", timeout=10) as answer:
                body = json.load(answer)
            got += [k["key"] for k in body["keys"]]
            if not (cursor := body.get("cursor")):
                break
        return got != keys[3000:] or bool(cursor), f"{len(got)} of 10 keys after {page} pages, and the listing has {'not ' if cursor else ''}ended"


run(main)
