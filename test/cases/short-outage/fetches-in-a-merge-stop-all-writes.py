"""In a merge over a 2 Mbit/s radio, the rows that the host fetches fill the link, and plain writes of other keys stop (B12, B18, A70, A82).

Trigger: in a split the far site fills 60 logs with 80 kB each. In the merge its apps go on with XADD MAXLEN ~, twice a second
for each log. A plain SET there then gets UNCERTAIN and TRYAGAIN for over 5 s. HDEL on hashes of that size does the same.
In 0.4.0 no write waits a second.
Cause: stepFetches (internal/island/order/fetches.go) bounds the rows on their way by number (2,048), not by bytes or by the link's
rate, and they share the class of live writes. logFetched then sends every row back over the same link in the feed.
The control adds entries with no MAXLEN, which fetches nothing.
"""

import base64
import os
import threading
from collections import Counter
from typing import Any

from lib.case import now, run, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site

LOGS = [f"log:{i}" for i in range(60)]


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 16, 8)], [radio("ab", mbit=2)]) as mesh:
        far = mesh.client("b-1")
        far.insist("SET", "position", 0)
        sleep(1)
        mesh.split("b")
        mesh.agree("b-0", "b-1")
        for log in LOGS:
            far.insist("XADD", log, "*", "text", "begun")
            far.pipeline([("XADD", log, "*", "text", base64.b64encode(os.urandom(600))) for _ in range(100)])
        sleep(5)
        mesh.client("a-1").insist("SET", "near", 1)
        mesh.fault("heal")
        mesh.agree()
        end, gaps, answers = now() + 25, Counter[str](), Counter[str]()

        def repeat(pause: float, *words: Any) -> None:
            app, last = mesh.client("b-1"), now()
            while now() < end:
                reply = app(*words)
                gaps[words[0]] = max(gaps[words[0]], round(now() - last, 1))
                if isinstance(reply, Refusal):
                    answers[f"{words[0]} {reply.split()[0]}"] += 1
                else:
                    last = now()
                sleep(pause)

        trim = () if control else ("MAXLEN", "~", 100000)
        work = [(0.1, "SET", "position", 1), *[(0.5, "XADD", log, *trim, "*", "n", 1) for log in LOGS]]
        threads = [threading.Thread(target=repeat, args=args) for args in work]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        return gaps["SET"] > 5, f"the longest waits for a saved write, in seconds: {dict(gaps)}; errors: {dict(answers)}"


run(test)
