"""Says where a drill's time goes: for each event, when its nodes had finished, and what they did until then."""

import argparse
import json
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from record import record
from stacks import kind, stacks

KINDS = ["computing", "sending", "disk", "waking"]
ROLES = ["top", "keepers", "caches", "bench"]
KEEPERS = 3  # a built-in scenario lists each site's best nodes first


def table(head: list[str], rows: list[list[str]]) -> None:
    print()
    for row in [head, ["---"] * len(head), *rows]:
        print("| " + " | ".join(row) + " |")


def phases(report: dict[str, Any]) -> list[tuple[str, float, dict[str, Any]]]:
    found = []
    for event in report["events"]:
        for field, what in (("outage_by_node", "longest wait"), ("visible_by_node", "readable")):
            if field in event:
                found.append((f"{event['do']} at {event['at_s']:g} s: {what}", event["at_s"], event[field]))
    return found


def sites(nodes: list[str]) -> str:
    return ", ".join(f"{site} {n}" for site, n in Counter(node.rsplit("-", 1)[0] for node in nodes).most_common(4))


class Recording:
    def __init__(self, folder: Path, top: str) -> None:
        samples = json.loads((folder / "samples.json").read_text())
        self.zero, self.rows, self.top = samples["zero"], samples["rows"], top
        self.names = samples["names"]
        self.roles = {pid: self.role(name) for pid, name in samples["names"].items() if name}
        self.stacks = [(self.roles[pid], at - self.zero, f) for pid, at, f in stacks(folder / "perf.data") if pid in self.roles]

    def role(self, name: str) -> str:
        if name in ("bench", self.top):
            return "top" if name == self.top else name
        return "keepers" if int(name.rsplit("-", 1)[1]) < KEEPERS else "caches"

    def between(self, start: float, end: float) -> list[dict[str, Any]]:
        """Gives the samples from the second in which a span starts to the one in which it ends."""
        return [row for row in self.rows if int(start) <= int(row["at"] - self.zero) <= int(end) + 1]

    def uses(self, start: float, end: float, role: str) -> list[str]:
        """Gives a role's cores, and what its mean process did, in threads."""
        first, *_, last = self.between(start, end)
        pids = [pid for pid in first["ran"] if pid in last["ran"] and self.roles[pid] == role]
        length = last["at"] - first["at"]
        ran, queued = (sum(last["ran"][pid][i] - first["ran"][pid][i] for pid in pids) / length for i in (0, 1))
        kinds = Counter(kind(f) for r, at, f in self.stacks if r == role and first["at"] <= at + self.zero < last["at"])
        each = max(len(pids), 1)
        shares = [ran / each * kinds[k] / max(kinds.total(), 1) for k in KINDS]
        return [f"{ran:.1f}", *(f"{share:.1%}" for share in [*shares, queued / each])]

    def machine(self, start: float, end: float) -> list[str]:
        """Gives the idle and stolen cores, and the witness's account of a write."""
        rows = self.between(start, end)
        used = [(b - a) / (rows[-1]["at"] - rows[0]["at"]) for a, b in zip(rows[0]["machine"], rows[-1]["machine"])]
        told = [row["parts"] for row in rows if row["parts"]]
        parts: dict[str, float] = defaultdict(float)
        for part in told:
            for name, seconds in part.items():
                parts[name] += 1000 * seconds / len(told)
        return [f"{used[3] + used[4]:.1f}", f"{used[7]:.1f}", ", ".join(f"{k} {v:.0f}" for k, v in sorted(parts.items()) if v >= 1)]

    def keepers(self, start: float, end: float) -> list[list[str]]:
        """Gives each keeper's milliseconds of processor and kilobytes to its disk, both a second, the busiest first."""
        first, *_, last = self.between(start, end)
        length = last["at"] - first["at"]
        pids = [pid for pid in first["ran"] if pid in last["ran"] and self.roles[pid] in ("top", "keepers")]
        used = [(last["ran"][p][0] - first["ran"][p][0], last["written"][p] - first["written"][p], self.names[p]) for p in pids]
        return [[name, f"{1000 * ran / length:.0f}", f"{wrote / length / 1000:.0f}"] for ran, wrote, name in sorted(used, reverse=True)]

    def fold(self, folder: Path, name: str, start: float, end: float) -> None:
        """Writes each role's stacks in the form that flame graphs read."""
        for role in ROLES:
            counts = Counter(";".join(reversed(f)) for r, at, f in self.stacks if r == role and start <= at < end)
            (folder / f"{name}.{role}.folded").write_text("".join(f"{stack} {n}\n" for stack, n in counts.most_common()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where the recording goes")
    parser.add_argument("--atoll", default="./atoll")
    parser.add_argument("--top", default="base-0", help="the best node, which has rows of its own")
    parser.add_argument("--witness", default="weir-1", help="the keeper that says where a write's time goes")
    parser.add_argument("--drill", nargs=argparse.REMAINDER, help="the drill's arguments; without them, an earlier recording is read")
    args = parser.parse_args()
    folder = args.folder.resolve()
    if args.drill:
        folder.mkdir(parents=True, exist_ok=True)
        record(args.atoll, args.drill, args.witness, folder)
    report, recording = json.loads((folder / "report.json").read_text()), Recording(folder, args.top)

    found = phases(report)
    rows = [[name, *(f"{s[k]:.2f}" for k in ("p50_s", "p90_s", "max_s")), sites(s["tail"])] for name, _, s in found]
    table(["Phase, s", "Half", "90%", "Last", "The last tenth"], rows)
    calm = min([report["duration_s"], *(at for _, at, _ in found)]) - 2
    spans = [("calm", calm / 3, calm), *((name, at, at + s["p90_s"]) for name, at, s in found)]
    table(["Up to the 90%", "Idle cores", "Stolen", "A write's parts, ms"], [[n, *recording.machine(a, b)] for n, a, b in spans])
    rows = [[name, role, *recording.uses(a, b, role)] for name, a, b in spans for role in ROLES]
    table(["Up to the 90%", "Who", "Cores", *(k.capitalize() for k in KINDS), "Waiting for a processor"], rows)
    table(["Keeper, in calm", "Processor, ms/s", "Disk, kB/s"], recording.keepers(calm / 3, calm))
    for name, start, end in spans:
        recording.fold(folder, "-".join(name.replace(":", "").split()), start, end)


if __name__ == "__main__":
    main()
