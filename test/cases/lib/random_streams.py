"""Random writers, readers and groups on many streams at once, under the faults of random_lives."""

import random
import re
from dataclasses import dataclass, field
from typing import Any

from lib.bits import LONG, Key
from lib.byhand import World
from lib.case import now, sleep
from lib.random_lives import Run
from lib.resp import Conn, Refusal


@dataclass
class Reader:
    last: str = "0"
    had: list[str] = field(default_factory=list)
    may_repeat: set[str] = field(default_factory=set)


@dataclass
class Stream(Key):
    readers: dict[str, Reader] = field(default_factory=dict)
    sent: int = 0
    saved: set[str] = field(default_factory=set)
    removable: set[str] = field(default_factory=set)
    delivered: set[str] = field(default_factory=set)


def entries(reply: Any) -> list[tuple[str, str]]:
    return [(id, fields[1]) for id, fields in reply or [] if fields]


class StreamRun(Run):
    """An entry's value is its site and a number. Each site has a reader of each stream, which stays on one node."""

    whole = True  # No merge has been cut.

    def __init__(self, world: World, seed: int, keys: int, sites: str = "abc", caches: int = 0) -> None:
        super().__init__(world, seed, 0, sites, caches)
        for i in range(keys):
            style = self.rng.choice(["plain", "trimmed", "deleted", "timed", "timed"])
            self.keys.append(Stream(f"{style}:{i}", style, [], readers={site: Reader() for site in sites}))

    def work(self, seconds: float, per_key: float, settled: bool = True) -> None:
        def job(keys: list[Stream], rng: random.Random) -> None:
            conns = {site: Conn(self.mesh.of(site)[-1].resp, 15) for site in self.mesh.sites}
            began, total = now(), int(3 * per_key * len(keys))
            for i in range(total):
                sleep(max(0, began + seconds * i / total - now()))
                if now() > began + seconds * (2 if settled else 1):
                    return
                site = rng.choice(self.mesh.sites)
                try:
                    self.step(conns[site], site, rng.choice(keys), rng)
                except OSError:
                    return

        self.share(job)

    def ask(self, conn: Conn, site: str, key: Stream, *words: Any) -> Any:
        reply = conn(*words)
        self.counts[reply.split()[0] if isinstance(reply, Refusal) else "answered"] += 1
        key.story.append(f"{now() - self.start:5.1f} {site} {' '.join(map(str, words))} => {reply}")
        return reply

    def step(self, conn: Conn, site: str, key: Stream, rng: random.Random) -> None:
        verb, name = rng.choices(["add", "read", "group", "special"], [4, 3, 2, 1.5])[0], key.name
        if verb == "add":
            key.sent += 1
            value = f"{site}{key.sent}"
            if not isinstance(self.ask(conn, site, key, "XADD", name, "*", "v", value), Refusal):
                key.saved.add(value)
        elif verb == "read":
            self.read(conn, site, key, rng.choice([1, 2, 100]))
        elif verb == "group":
            self.consume(conn, site, key, rng.choice([1, 2, 100]))
        elif key.style == "timed":
            ttl = rng.choice([700, 700, 3000, 8000, LONG])
            self.ask(conn, site, key, "PEXPIRE", name, ttl)
        elif key.style != "plain":
            shown = self.ask(conn, site, key, "XRANGE", name, "-", "+")
            if not isinstance(shown, Refusal):
                key.removable |= {v for _, v in entries(shown)} if self.exact(site) else {f"{s}{n}" for s in self.mesh.sites for n in range(key.sent + 1)}
                self.ask(conn, site, key, *(("DEL", name) if key.style == "deleted" else ("XTRIM", name, "MAXLEN", rng.choice([0, 1, 3]))))
                after = self.ask(conn, site, key, "XRANGE", name, "-", "+")
                key.removable |= {f"{s}{n}" for s in self.mesh.sites for n in range(key.sent + 1)} if isinstance(after, Refusal) else set()

    def exact(self, site: str) -> bool:
        return self.whole and site in self.islands

    def learn(self, islands: list[str], surely: bool) -> None:
        self.whole = self.whole and surely

    def read(self, conn: Conn, site: str, key: Stream, count: int) -> bool:
        reader = key.readers[site]
        reply = self.ask(conn, site, key, "XREAD", "COUNT", count, "STREAMS", key.name, reader.last)
        if isinstance(reply, Refusal):
            if reply.startswith("ERR"):
                if key.style != "timed":
                    key.fault("an ID lost its meaning", f"{site}: {reply}")
                reader.last = re.findall(r"\d+-\d+|\b0\b", reply)[-1]
                reader.may_repeat |= set(reader.had)
                reader.had = []
            return True
        for id, value in entries(reply and reply[0][1]):
            if value in reader.had:
                key.fault("read twice", f"{site} got {value}")
            elif value in key.saved and any(v[0] == value[0] and int(v[1:]) > int(value[1:]) for v in reader.had) and key.style != "timed":
                key.fault("out of order", f"{site} got {value}")
            if [*map(int, id.split("-"))] <= [*map(int, reader.last.split("-"))] and key.style == "plain":
                key.fault("ID fell", f"{site} got {id}")
            reader.had.append(value)
            reader.last = id
        return bool(reply)

    def consume(self, conn: Conn, site: str, key: Stream, count: int, start: str = ">") -> bool:
        reply = self.ask(conn, site, key, "XREADGROUP", "GROUP", "g", site, "COUNT", count, "STREAMS", key.name, start)
        if isinstance(reply, Refusal):
            if reply.startswith("NOGROUP"):
                return not self.ask(conn, site, key, "XGROUP", "CREATE", key.name, "g", 0).startswith("ERR")
            return True
        got = entries(reply and reply[0][1])
        key.delivered |= {value for _, value in got}
        for id, value in got[:1]:
            self.ask(conn, site, key, "XACK", key.name, "g", id)
        return bool(got)

    def survey(self) -> dict[Any, Any]:
        def job(keys: list[Stream], _: random.Random) -> None:
            conns = {node.name: Conn(node.resp, 15) for node in self.mesh.nodes}
            for key in keys:
                for island in self.islands:
                    asked = [("XRANGE", key.name, "-", "+"), ("XLEN", key.name), ("XPENDING", key.name, "g", "-", "+", 1000), ("PTTL", key.name)]
                    nodes = self.mesh.of(island)
                    seen = [conns[node.name].pipeline(asked) for node in nodes + nodes[:1]]
                    if any(isinstance(r, Refusal) and not r.startswith("NOGROUP") for replies in seen for r in replies):
                        self.counts["refused at rest"] += 1
                        continue
                    views = [(entries(shown), size, [] if isinstance(pending, Refusal) else [p[:2] for p in pending]) for shown, size, pending, _ in seen]
                    key.story.append(f"{now() - self.start:5.1f}     {island} shows {[v for _, v in views[0][0]]} ttl {seen[0][3]}")
                    if views[0] == views[-1] and not 0 <= seen[0][3] < 500:
                        if any(view != views[0] for view in views):
                            key.fault("nodes differ", str(views))
                        if views[0][1] != len(views[0][0]):
                            key.fault("wrong length", str(views[0]))

        self.share(job)
        return {}

    def finish(self) -> tuple[bool, str]:
        def job(keys: list[Stream], _: random.Random) -> None:
            conns = {site: Conn(self.mesh.of(site)[-1].resp, 15) for site in self.mesh.sites}
            for key in keys:
                for site, conn in conns.items():
                    if all(self.read(conn, site, key, 100) for _ in range(30)):
                        key.fault("reading never ends", site)
                    self.consume(conn, site, key, 1000, "0")
                    if all(self.consume(conn, site, key, 100) for _ in range(30)):
                        key.fault("consuming never ends", site)
                    self.consume(conn, site, key, 1000, "0")
                shown = {value for _, value in entries(self.ask(conn, site, key, "XRANGE", key.name, "-", "+"))}
                for site, reader in key.readers.items():
                    if missed := shown - set(reader.had) - reader.may_repeat:
                        key.fault("reader missed", f"{site}: {sorted(missed)}")
                if missed := shown - key.delivered:
                    key.fault("group missed", str(sorted(missed)))
                if key.style in ("plain", "trimmed", "deleted") and (lost := key.saved - shown - key.removable) and (key.style == "plain" or self.whole):
                    key.fault("lost" if key.style == "plain" else "maybe lost", str(sorted(lost)))

        self.arrange(self.mesh.sites)
        sleep(9)
        self.share(job)
        return super().finish()
