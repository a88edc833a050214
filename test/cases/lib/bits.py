"""A record of commands on one key, and its checks. Each write's amount is a bit of its own, so a total names its writes."""

from dataclasses import dataclass, field
from math import inf
from typing import Any

from lib.resp import Conn, Refusal, as_map

BITS = [4**i for i in range(26)]  # Every other bit is free, so that a write which counts twice shows.
LONG = 900_000
SLACK = 0.25
READS = dict(string=("GET",), hash=("HGETALL",), zset=("ZRANGE", 0, -1, "WITHSCORES"), set=("SMEMBERS",))


def bits_of(total: int) -> set[int]:
    return {1 << i for i in range(total.bit_length()) if total >> i & 1}


@dataclass
class View:
    """What a node showed of a key. A string is the member "", and a set's member is its own value."""

    type: str = ""
    values: dict[str, int] = field(default_factory=dict)
    ttl: int = -2
    version: str = ""

    def bits(self, member: str | None = None) -> set[int]:
        return {b for m, v in self.values.items() if member in (None, m) for b in bits_of(v)}

    def __str__(self) -> str:
        return f"{self.type} { {m: names(bits_of(v)) for m, v in self.values.items()} } ttl {self.ttl}"


def names(bits: set[int]) -> list[float]:
    return sorted((b.bit_length() - 1) / 2 if b.bit_length() % 2 == 0 else b.bit_length() // 2 for b in bits)


def look(conn: Conn, name: str, types: list[str]) -> View | None:
    """Gives None if the node refused."""
    *replies, ttl, meta = conn.pipeline([(READS[t][0], name, *READS[t][1:]) for t in types] + [("PTTL", name), ("ATOLL.GET", name)])
    if any(isinstance(r, Refusal) and not r.startswith("WRONGTYPE") for r in [*replies, ttl, meta]):
        return None
    view = View(ttl=ttl, version=as_map(meta)["version"] or "")
    for kind, reply in zip(types, replies):
        if reply and not isinstance(reply, Refusal):
            pairs = {"": reply} if kind == "string" else dict(zip(reply, reply)) if kind == "set" else as_map(reply)
            view.type, view.values = kind, {m: int(v) for m, v in pairs.items()}
    return view


@dataclass(eq=False)
class Op:
    """One command. A `put` or an `add` with a ttl is sent along with its deadline, as one write."""

    verb: str  # put, add, remove, del, expire or persist
    type: str
    member: str = ""
    bit: int = 0
    ttl: int = 0
    nx: bool = False
    site: str = ""
    began: float = 0
    ended: float = 0
    reply: Any = None
    before: View | None = None
    after: View | None = None
    exact: bool = False  # Nothing else can have changed the key between the two views.
    sure: bool = True
    seen: frozenset["Op"] = frozenset()
    maybe_seen: frozenset["Op"] = frozenset()

    def words(self, key: str) -> tuple[Any, ...]:
        m, b, expire = self.member, self.bit, ("PEXPIRE", key, self.ttl, *["NX"] * self.nx)
        if self.verb in ("del", "expire", "persist"):
            return {"del": ("DEL", key), "expire": expire, "persist": ("PERSIST", key)}[self.verb]
        if self.type == "string" and self.verb == "put":
            return "SET", key, b, *(("PX", self.ttl) if self.ttl else ())
        words = {
            "string": dict(add=("INCRBY", key, b)),
            "hash": dict(put=("HSET", key, m, b), add=("HINCRBY", key, m, b), remove=("HDEL", key, m)),
            "zset": dict(put=("ZADD", key, b, m), add=("ZINCRBY", key, b, m), remove=("ZREM", key, m)),
            "set": dict(put=("SADD", key, m), remove=("SREM", key, m)),
        }[self.type][self.verb]
        return ("ATOLL.EXEC", len(words), *words, len(expire), *expire) if self.ttl else words

    def sets_string(self) -> bool:
        return self.type == "string" and self.verb == "put"

    def in_redis(self, view: View) -> tuple[dict[str, int], float]:
        """The values and the ttl that Redis would have afterwards."""
        values, ttl = dict(view.values), view.ttl if view.values else -1
        if self.sets_string():
            return {"": self.bit}, self.ttl or -1
        if self.verb == "del":
            values = {}
        elif view.type in ("", self.type) and self.bit:
            values[self.member] = self.bit + (values.get(self.member, 0) if self.verb == "add" else 0)
        elif view.type == self.type and self.verb == "remove":
            values.pop(self.member, None)
        if self.verb == "persist":
            ttl = -1
        elif self.ttl and not (self.nx and ttl != -1):
            ttl = self.ttl
        return values, ttl if values else -2

    def result(self) -> Any:
        return self.reply[0] if isinstance(self.reply, list) else self.reply

    def wrote(self) -> bool:
        return bool(self.bit) and self.sure and not isinstance(self.result(), Refusal)

    def retimed(self) -> bool:
        last = self.reply[-1] if isinstance(self.reply, list) else self.reply
        return not self.sets_string() and (self.ttl > 0 or self.verb == "persist") and (not self.sure or last == 1)

    def shown(self) -> set[int]:
        """The writes that its island may have shown it."""
        return self.before.bits() if self.exact and self.before else {o.bit for o in self.maybe_seen} - {0}

    def replaces(self, write: "Op") -> bool:
        if self.sure and (isinstance(self.result(), Refusal) or self.verb in ("del", "remove") and self.reply == 0):
            return False
        whole = self.verb == "del" or self.sets_string()
        if whole and write.type == "string":
            return write in self.maybe_seen
        return write.bit in self.shown() and (whole or self.verb in ("put", "remove") and (self.type, self.member) == (write.type, write.member))


@dataclass
class Key:
    name: str
    style: str
    types: list[str]
    ops: list[Op] = field(default_factory=list)
    known: dict[str, frozenset[Op]] = field(default_factory=dict)
    maybe_known: dict[str, frozenset[Op]] = field(default_factory=dict)
    versions: dict[str, str] = field(default_factory=dict)
    losers: set[int] = field(default_factory=set)
    story: list[str] = field(default_factory=list)
    faults: dict[str, str] = field(default_factory=dict)

    def fault(self, kind: str, text: str) -> None:
        if kind not in self.faults:
            self.faults[kind] = text
            self.story.append(f"!! {kind}: {text}")

    def calm(self, began: float, ended: float) -> bool:
        """Whether no deadline can have passed, and no uncertain write landed, between these times."""
        return all(o.sure and not (o.ttl and o.began + o.ttl / 1000 - SLACK < ended and began < o.ended + o.ttl / 1000 + SLACK) for o in self.ops)

    def check_op(self, op: Op) -> None:
        if not (op.exact and op.before and op.after):
            return
        values, ttl = op.in_redis(op.before)
        took = (op.ended - op.began + SLACK) * 1000
        if values != op.after.values:
            self.fault("not as Redis", f"{op.verb} gave {op.after}")
        elif not (ttl == op.after.ttl if ttl < 0 else op.after.ttl >= 0 and abs(ttl - op.after.ttl) < took) and op.verb != "remove":
            self.fault("ttl not as Redis", f"{op.verb} gave {op.after.ttl}, not {ttl}")
        if op.verb == "add" and op.wrote() and int(op.result()) != values.get(op.member):
            self.fault("reply not as Redis", str(op.reply))

    def check_view(self, node: str, view: View, at: float) -> None:
        known = self.known.get(node[0], frozenset())
        if view.version and view.version < self.versions.get(node, ""):
            self.fault("version fell", f"{node}: {self.versions[node]} to {view.version}")
        self.versions[node] = view.version
        writes = {o.bit: o for o in self.ops if o.bit}
        for member, total in view.values.items():
            for bit in bits_of(total):
                write = writes.get(bit)
                if not write or (write.type, write.member) != (view.type, member):
                    self.fault("invented", f"{names({bit})} at {node} in {view}")
                elif any(o.exact and bit in o.shown() and o.replaces(write) for o in known) and not self.copied(write):
                    self.fault("replaced write is back", f"{names({bit})} at {node} in {view}")
                elif at > self.last_deadline(bit, node[0]) + SLACK:
                    self.fault("past its deadline", f"{names({bit})} at {node} in {view}")

    def copied(self, write: Op) -> bool:
        """A string's renewal writes its value again, and a score's increment adds its member again."""
        again = [o for o in self.ops if write.type == "string" and o.retimed() or write.type == "zset" and o.verb == "add" and o.member == write.member]
        return any(write.bit in o.shown() for o in again)

    def last_deadline(self, bit: int, site: str) -> float:
        """The latest deadline of any write that was ever shown together with this one."""
        together = [(o, {o.bit} if o.sets_string() else o.shown() | {o.bit} - {0}) for o in self.maybe_known.get(site, ())]
        together += [
            (o, bits | {x.bit for x in o.maybe_seen if x.bit in self.losers}) for o, bits in together if o.shown()
        ]  # A write fuses the lives of losers too.
        life, size = {bit}, 0
        while size < len(life):
            size = len(life)
            life = life.union(*(bits for _, bits in together if bits & life))
        ops = [o for o, bits in together if bits & life]
        timers = [o for o in ops if o.retimed() or o.sets_string() or o.bit and not (o.exact and o.shown())]
        last = [
            o for o in timers if not any(e.exact and e in self.known[site] and e.retimed() and o in e.seen and e.shown() & (o.shown() | {o.bit}) for e in ops)
        ]
        return max((o.ended + o.ttl / 1000 if o.ttl and o.sure else inf for o in last), default=inf)

    def lasts(self, write: Op, known: frozenset[Op]) -> bool:
        """Whether the write must outlive the run, unless something replaces it."""
        cuts = [o for o in self.ops if o.retimed() and 0 < o.ttl < LONG]
        for op in known:
            if not (op.exact and op.after and (op.after.ttl == -1 or op.after.ttl > LONG / 2)):
                continue
            wiped = write.type == "string" and any(op in o.maybe_seen and (o.sets_string() or o.verb == "del") for o in self.ops)
            apart = not wiped and op not in write.maybe_seen and write not in op.maybe_seen and write.exact and not write.sets_string()
            if op.retimed() and (write.bit in op.after.bits() or apart and write.shown() & op.shown()):
                if not any(op in cut.maybe_seen or not cut.sure for cut in cuts):
                    return True
            elif op is write and all(cut in op.seen and cut.sure for cut in cuts):
                return True
        return False

    def check_kept(self, site: str, view: View, listed: set[int]) -> None:
        known = self.known.get(site, frozenset())
        for write in known:
            if write.wrote() and write.bit not in view.bits() | listed and not any(o.replaces(write) for o in self.ops) and self.lasts(write, known):
                self.fault("lost", f"{names({write.bit})} at {site}: {view}, listed {names(listed)}")
