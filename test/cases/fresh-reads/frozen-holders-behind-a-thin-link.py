"""With no link cut, a site behind a link too thin for the feed misses a saved write for as long as the host's site is frozen.

An OK waits only 0.8 s for another site. The control has a link of 40 Mbit/s.
"""

import os
import signal
import threading

from lib.busy import keep_busy
from lib.case import eventually, now, run, sleep
from lib.up import SteadySites, radio, site

HOLDERS = "a-0", "a-1", "a-2"


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 63, 62), site("b", 16, 15)], [radio("ab", rtt=40, mbit=40 if control else 0.3)]) as mesh:
        writer, reader, pids, stop = mesh.at("a-0"), mesh.at("b-0"), mesh.pids(), threading.Event()
        eventually("the first write", lambda: writer("SET", "beds", 12) == "OK")
        for node in HOLDERS:
            threading.Thread(target=keep_busy, args=[mesh.at(node), stop], daemon=True).start()
        sleep(8)
        eventually("the second write", lambda: writer("SET", "beds", 9) == "OK")
        saved = now()
        for node in HOLDERS:
            os.kill(pids[node], signal.SIGSTOP)
        stop.set()
        sleep(9)
        got = reader("GET", "beds")
        return got == "12", f"{now() - saved:.0f} s after 9 was saved, b-0 gives {got!r}"


run(test)
