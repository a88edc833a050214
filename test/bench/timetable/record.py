"""Runs a drill, and records what its processes and the machine do meanwhile."""

import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import Any

PERF_HZ = 19
PART = re.compile(r'^atoll_write_part_seconds\{.*?"(\w+)".*\} (\S+)$', re.MULTILINE)


def arguments(pid: str) -> list[str]:
    return Path(f"/proc/{pid}/cmdline").read_text().split("\0")


def flag(args: list[str], name: str) -> str:
    return args[args.index(name) + 1]


def schedule(pid: str) -> tuple[float, float]:
    """Gives the seconds that a process's threads have run, and have waited for a processor."""
    rows = [Path(f"/proc/{pid}/task/{t}/schedstat").read_text().split() for t in os.listdir(f"/proc/{pid}/task")]
    return sum(int(r[0]) for r in rows) / 1e9, sum(int(r[1]) for r in rows) / 1e9


def written(pid: str) -> int:
    """Gives the bytes that a process has sent towards a disk."""
    return int(Path(f"/proc/{pid}/io").read_text().split("\nwrite_bytes:")[1].split()[0])


def write_parts(http: str) -> dict[str, float]:
    """Gives a node's own account of where a write's time goes."""
    parts: dict[str, float] = defaultdict(float)
    with urllib.request.urlopen(f"http://{http}/metrics", timeout=0.5) as reply:
        for kind, seconds in PART.findall(reply.read().decode()):
            parts[kind] += float(seconds)
    return parts


def sample(mesh: Path, drill: int, names: dict[str, str], witness: str) -> dict[str, Any]:
    row: dict[str, Any] = {"at": time.monotonic(), "ran": {}, "written": {}, "parts": {}}
    row["machine"] = [int(n) / os.sysconf("SC_CLK_TCK") for n in Path("/proc/stat").read_text().split()[1:9]]
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            if pid not in names:
                args = arguments(pid)
                ours = "serve" in args and "--dir" in args and flag(args, "--dir").startswith(str(mesh))
                names[pid] = flag(args, "--id") if ours else "bench" if int(pid) == drill else ""
            if names[pid]:
                row["ran"][pid], row["written"][pid] = schedule(pid), written(pid)
            if names[pid] == witness:
                row["parts"] = write_parts(flag(arguments(pid), "--http"))
        except OSError:
            continue  # it has ended, or is too busy to answer
    return row


def record(atoll: str, drill_args: list[str], witness: str, folder: Path) -> None:
    """Leaves report.json, drill.txt, samples.json and perf.data in the folder, and the nodes' logs under mesh."""
    mesh = folder / "mesh"
    command = [atoll, "drill", *drill_args, "--dir", str(mesh), "--report", str(folder / "report.json")]
    log = folder / "drill.txt"
    with log.open("w") as out:
        drill = subprocess.Popen(command, stdout=out, stderr=out)
    while not (load := re.search(r"Running (?:(\d+)m)?([\d.]+)s of load", log.read_text())):
        if drill.poll() is not None:
            raise SystemExit(log.read_text())
        time.sleep(0.02)
    zero, length = time.monotonic(), 60 * int(load[1] or 0) + float(load[2])
    options = f"-q -a -g -e cpu-clock -F {PERF_HZ} -k monotonic -o".split()
    perf = subprocess.Popen(["perf", "record", *options, str(folder / "perf.data")])
    names: dict[str, str] = {}
    rows = []
    while time.monotonic() < zero + length and drill.poll() is None:
        rows.append(sample(mesh, drill.pid, names, witness))
        time.sleep(1 - (time.monotonic() - zero) % 1)
    perf.send_signal(signal.SIGINT)
    perf.wait()
    drill.wait()
    (folder / "samples.json").write_text(json.dumps({"zero": zero, "names": names, "rows": rows}))
