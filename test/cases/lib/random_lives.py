"""Random limiters, renewals and deletes on many keys at once, through splits, cut merges, kills and an upgrade."""

import os
import random
import signal
import subprocess
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from lib import byhand
from lib.bits import BITS, LONG, Key, Op, View, bits_of, look, names
from lib.byhand import Node, World
from lib.case import SetupError, now, sleep, within
from lib.islands import Islands, info
from lib.releases import install
from lib.resp import Conn, Refusal, as_map

WORKERS = 12
TYPES = ["string", "hash", "zset", "set"]


def invent(rng: random.Random, key: Key) -> Op:
    kind, bit = rng.choice(key.types), BITS[len(key.ops)]
    member = "" if kind == "string" else str(bit) if kind == "set" else rng.choice("aab")
    count, short = "put" if kind == "set" else "add", rng.choice([700, 700, 2000, 5000, 9000])
    if key.style in ("fixed", "sliding"):
        return Op(count, kind, member, bit, short, nx=key.style == "fixed")
    ttl = rng.choice([short, short, LONG + rng.randrange(9000)]) if key.style != "untimed" else 0
    weights = dict(renewed=[5, 0.5, 0, 0, 3, 0.5], untimed=[3, 3, 2, 2, 0, 0]).get(key.style, [4, 2, 1.5, 1.5, 3, 0.5])
    verb = rng.choices([count, "put", "del" if kind == "string" else "remove", "del", "expire", "persist"], weights)[0]
    if verb in ("add", "put"):
        return Op(verb, kind, member, bit, ttl if rng.random() < 0.4 else 0, nx=rng.random() < 0.5)
    if verb == "remove" and kind == "set":
        member = rng.choice([o.member for o in key.ops if o.type == "set" and o.bit][-3:] or ["0"])
    return Op(verb, kind, member, ttl=ttl if verb == "expire" else 0)


class CutIslands(Islands):
    def at_rest(self, sites: str) -> bool:
        """A keeper that was serving through another when a merge was cut calls itself an unsettled cache until the heal."""
        infos = [info(n) for n in self.of(sites)]
        return (
            all(i.get("epoch") and i["fresh"] == "1" and (i["settled"] == "1" or i["role"] == "cache" and i["merging"] == "0") and int(i["members"]) == len(infos) for i in infos)
            and len({i["epoch"] for i in infos}) == 1
            and len({i["fingerprint"] for i in infos if i["role"] == "keeper"}) <= 1
            and (sites != self.sites or super().at_rest(sites))
        )


class Run:
    def __init__(self, world: World, seed: int, keys: int, sites: str = "abc", caches: int = 0) -> None:
        self.world, self.rng, self.mesh = world, random.Random(seed), CutIslands(world, sites, caches)
        self.islands, self.start, self.counts = [sites], now(), Counter[str]()
        self.keys = []
        for i in range(keys):
            style = self.rng.choice(["fixed", "sliding", "renewed", "renewed", "untimed", "any", "any", "any", "mixed"])
            types = self.rng.sample(TYPES, 2 if style == "mixed" else 1)
            self.keys.append(Key(f"{style}:{'+'.join(types)}:{i}", style, types))
        sleep(3)

    def note(self, text: str) -> None:
        print(f"{now() - self.start:5.1f} {text}", flush=True)
        for key in self.keys:
            key.story.append(f"{now() - self.start:5.1f} -- {text}")

    def share(self, job: Callable[[list[Key], random.Random], None]) -> None:
        rngs = [random.Random(self.rng.random()) for _ in range(WORKERS)]
        with ThreadPoolExecutor(WORKERS) as pool:
            list(pool.map(job, [self.keys[i::WORKERS] for i in range(WORKERS)], rngs))

    def work(self, seconds: float, per_key: float, settled: bool = True) -> None:
        """Each key has one thread, and one node in each island, so its commands have a known order."""

        def job(keys: list[Key], rng: random.Random) -> None:
            nodes = {island: rng.choice(self.mesh.of(island)) for island in self.islands}
            conns = {island: Conn(node.resp, 15) for island, node in nodes.items()}
            began, total = now(), int(per_key * len(keys))
            for i in range(total):
                sleep(max(0, began + seconds * i / total - now()))
                key, island = rng.choice(keys), rng.choice(self.islands)
                if now() > began + seconds * (2 if settled else 1):
                    break
                if len(key.ops) < len(BITS) and not self.send(conns[island], nodes[island], island, key, invent(rng, key), settled):
                    break

        self.share(job)

    def send(self, conn: Conn, node: Node, island: str, key: Key, op: Op, settled: bool) -> bool:
        op.site, op.began = node.name, now()
        op.seen, op.maybe_seen = key.known.get(island[0], frozenset()), key.maybe_known.get(island[0], frozenset())
        alive = True
        try:
            op.before = look(conn, key.name, key.types) if settled else None
            op.reply = conn(*op.words(key.name))
        except OSError:
            op.reply, alive = Refusal("UNCERTAIN"), False
        if isinstance(op.reply, Refusal) and not op.reply.startswith("WRONGTYPE"):
            self.counts[op.reply.split()[0]] += 1
            if op.reply.startswith("TRYAGAIN"):
                return True
            if not op.reply.startswith("UNCERTAIN"):
                key.fault("error", op.reply)
            op.sure = False
        try:
            op.after = look(conn, key.name, key.types) if alive and settled else None
        except OSError:
            alive = False
        op.ended = now()
        key.ops.append(op)
        op.exact = bool(op.before and op.after) and key.calm(op.began, op.ended)
        self.counts["exact" if op.exact else "loose"] += 1
        words = " ".join(f"#{names({w})[0]}" if w == op.bit and op.bit > 4 else str(w) for w in op.words("k"))
        key.story.append(f"{op.began - self.start:5.1f} {node.name} {words} [{op.before} => {op.after}]{'' if op.exact else ' loose'} {str(op.reply)[:30]}")
        key.check_op(op)
        for site in self.mesh.sites:
            if site in island and op.sure:
                key.known[site] = key.known.get(site, frozenset()) | {op}
            if site in island or not settled:
                key.maybe_known[site] = key.maybe_known.get(site, frozenset()) | {op}
        if op.after:
            key.check_view(node.name, op.after, op.began)
        return alive

    def learn(self, islands: list[str], surely: bool) -> None:
        for key in self.keys:
            for island in islands:
                for known in [key.maybe_known] + [key.known] * surely:
                    known.update(dict.fromkeys(island, frozenset().union(*(known.get(site, ()) for site in island))))

    def arrange(self, *islands: str) -> None:
        self.mesh.arrange(*islands)
        sleep(1)
        self.islands = list(islands)
        self.learn(self.islands, True)
        self.note("islands " + " | ".join(islands))

    def survey(self) -> dict[tuple[str, str], tuple[View, list[tuple[str, ...]], float]]:
        """Reads every key on every node, and checks that each island agrees and has lost nothing."""
        found = {}

        def job(keys: list[Key], _: random.Random) -> None:
            conns = {node.name: Conn(node.resp, 15) for node in self.mesh.nodes}
            for key in keys:
                for island in self.islands:
                    began, seen = now(), []
                    for node in self.mesh.of(island):
                        at = now()
                        view, losers = look(conns[node.name], key.name, key.types), conns[node.name]("ATOLL.CONFLICTS", key.name)
                        if not view or isinstance(losers, Refusal):
                            self.counts["refused at rest"] += 1
                            continue
                        losers = [
                            (c.get("type", ""), c.get("member", ""), c["member"] if c.get("type") == "set" else c["value"] or "0", c["version"])
                            for c in map(as_map, losers)
                        ]
                        listed = {b for c in losers for b in bits_of(int(c[2]))}
                        key.losers |= listed
                        if not seen or (view.values, losers) != (seen[-1][0].values, seen[-1][1]):
                            key.story.append(
                                f"{at - self.start:5.1f}     {node.name} shows {view}, lists {[(c[1], names(bits_of(int(c[2])))) for c in losers]}"
                            )
                        key.check_view(node.name, view, at)
                        if not seen and key.calm(at, now()):
                            key.check_kept(island[0], view, listed)
                        if bool(view.values) != (view.ttl != -2) and key.calm(at, now()):
                            key.fault("ttl of nothing", f"{node.name}: {view}")
                        seen.append((view, losers))
                        found[key.name, node.name] = view, losers, at
                    if key.calm(began, now()):
                        if any(v.values != seen[0][0].values or abs(v.ttl - seen[0][0].ttl) > (now() - began) * 1000 + 300 for v, _ in seen):
                            key.fault("values differ", str([str(v) for v, _ in seen]))
                        if any(losers != seen[0][1] for _, losers in seen) and not within(30, lambda: self.same_history(key, island), 1):
                            key.fault("histories differ", str([losers for _, losers in seen]))

        self.share(job)
        self.counts["views"] += len(found)
        return found

    def same_history(self, key: Key, island: str) -> bool:
        self.counts["second looks"] += 1
        return len({str([as_map(c)["version"] for c in node.ask("ATOLL.CONFLICTS", key.name)]) for node in self.mesh.of(island)}) == 1

    def unchanged_by(self, what: str, act: Callable[[], None]) -> None:
        before = self.survey()
        self.note(what)
        act()
        self.arrange(*self.islands)
        keys = {key.name: key for key in self.keys}
        for (name, node), (view, losers, at) in self.survey().items():
            old, old_losers, then = before.get((name, node), (None, [], 0))
            if old and keys[name].calm(then, now()):
                ttl = old.ttl if old.ttl < 0 else old.ttl - (at - then) * 1000
                if view.values != old.values or abs(view.ttl - ttl) > 1500:
                    keys[name].fault("changed by " + what.split()[0], f"{node}: {old} to {view}")
                if [c[:3] for c in sorted(losers)] != [c[:3] for c in sorted(old_losers)]:
                    keys[name].fault("history changed by " + what.split()[0], f"{node}: {old_losers} to {losers}")

    def restart(self, sites: str, binary: str = "") -> None:
        install(binary or self.mesh.nodes[0].binary, self.mesh.of(sites), self.rng.choice([signal.SIGKILL, signal.SIGTERM]))

    def kill_under_load(self) -> None:
        node = self.rng.choice(self.mesh.nodes)
        self.note(f"kill of {node.name} under load")
        with ThreadPoolExecutor(1) as pool:
            load = pool.submit(self.work, 2, 1)
            sleep(1)
            install(node.binary, [node], signal.SIGKILL)
            load.result()
        self.arrange(*self.islands)

    def carry(self) -> None:
        """Takes a file from one island to another."""
        source, target = self.rng.sample(self.islands, 2)
        self.note(f"file from {source} to {target}")
        for island, words in (source, ("out", "--force")), (target, ("in",)):
            if (done := self.mesh.of(island)[0].cli("carry", *words, "stick.atoll")).returncode:
                raise SetupError(done.stderr)
        for key in self.keys:
            for known in key.known, key.maybe_known:
                known.update(dict.fromkeys(target, known.get(target[0], frozenset()) | known.get(source[0], frozenset())))
        self.arrange(*self.islands)

    def cut_merge(self) -> None:
        """Joins the islands over a thin link, and parts them before the merge can end."""
        for island in self.islands:
            for _ in range(20):
                self.mesh.app(island[0]).ask("SET", "bulk:" + os.urandom(6).hex(), os.urandom(30000))
        apart = [(a.mesh, b.mesh) for x in self.islands for y in self.islands if x != y for a in self.mesh.of(x) for b in self.mesh.of(y)]
        pairs, rate = ", ".join(f"{a} . {b}" for a, b in apart), self.rng.choice([100, 200, 400])
        rule = f"udp sport . udp dport {{ {pairs} }} limit rate over {rate} kbytes/second drop;"
        text = f"table ip cut\ndelete table ip cut\ntable ip cut {{ chain in {{ type filter hook input priority 0; {rule} }}; }}\n"
        self.note(f"thin merge at {rate} KB/s")
        self.learn([self.mesh.sites], False)
        if subprocess.run(["nft", "-f", "-"], input=text, text=True).returncode:
            raise SetupError("nft failed")
        sleep(self.rng.uniform(1, 2.5))
        self.work(self.rng.uniform(1, 2.5), 0.7, settled=False)
        byhand.split(*map(self.mesh.of, self.islands))
        sleep(3)
        self.arrange(*self.islands)

    def shuffle(self) -> None:
        sites = "".join(self.rng.sample(self.mesh.sites, len(self.mesh.sites)))
        self.arrange(*self.rng.choice([[sites[0], sites[1:]], [sites[0], sites[1:]], list(sites)]))

    def finish(self) -> tuple[bool, str]:
        self.arrange(self.mesh.sites)
        self.survey()
        sleep(9)
        self.survey()
        kinds = Counter(kind for key in self.keys for kind in key.faults)
        return bool(kinds), f"{len(self.keys)} keys, {dict(self.counts)}; faults: {dict(kinds)}"
