"""One member past Atoll's limit, among small ones, makes even a dry run evict the server's keys.

Promise (docs/cli.md): the import "only reads from the server", and "asks for only what fits" under its maxmemory.
Steps: a server with allkeys-lru and 3 MiB free has 2,000 strings, and a hash of 300 small fields and one of 6 MiB. An app reads one
key now and then. Run import --dry-run over a link of 10 MB/s. The control's hash has those 6 MiB in fields of 60 kB.
Expected: the hash is skipped, and the server keeps its keys. Seen: it loses hundreds or all. The import says so afterwards, with exit 1.
"""

import os
import threading
import time

from _relay import relay
from _source import Source, said
from lib.byhand import World, judge
from lib.resp import Conn


def test(world: World, control: bool) -> tuple[bool, str]:
    source = Source(world)
    source.fill([("SET", f"s{i}", "x" * 1000) for i in range(2000)] + [("HSET", "report", i, i) for i in range(300)])
    filler = Conn(source.port, 60)  # its buffers go with it
    for i, size in enumerate([60_000] * 105 if control else [6 << 20]):
        filler("HSET", "report", f"photo{i}", os.urandom(size))
    filler.close()
    time.sleep(0.5)
    source("CONFIG", "SET", "maxmemory", source.stat("used_memory") + (3 << 20), "maxmemory-policy", "allkeys-lru")
    ended = threading.Event()

    def app() -> None:
        conn = Conn(source.port)
        while not ended.wait(0.01):
            conn("GET", "s1")

    reader = threading.Thread(target=app, daemon=True)
    reader.start()
    done = world.run("import", f"redis://127.0.0.1:{relay(source.port, 10_000_000)}", "--dry-run")
    ended.set()
    reader.join()
    left = source("DBSIZE")
    return left != 2001, f"the server has {left} of 2001 keys; {said(done)}"


judge(test)
