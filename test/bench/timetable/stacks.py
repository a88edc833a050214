"""Reads a profile of the whole machine, and says what each sample was spent on."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

# The first kind that matches any frame of a stack is its kind.
KINDS = {
    "disk": re.compile(r"^(ext4_|xfs_|vfs_fsync|__x64_sys_io_|__x64_sys_pwrite|__x64_sys_pread|aio_)"),
    "sending": re.compile(r"^(__sys_send|__sys_recv|sock_(read|write)_iter|do_recvmmsg|net_rx_action)"),
    "waking": re.compile(r"^(do_epoll|do_futex|do_nanosleep|do_sys_poll|__schedule|runtime\.(schedule|sysmon)$)"),
}


def kind(frames: list[str]) -> str:
    return next((name for name, pattern in KINDS.items() if any(map(pattern.match, frames))), "computing")


def stacks(profile: Path) -> Iterator[tuple[str, float, list[str]]]:
    """Gives each sample's process, time and frames, innermost first."""
    command = ["perf", "script", "-i", str(profile), "--no-inline", "-F", "pid,time,ip,sym"]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    for block in filter(str.strip, text.split("\n\n")):
        head, *lines = block.strip().splitlines()
        pid, at = head.split()[:2]
        yield pid, float(at.rstrip(":")), [line.split(maxsplit=1)[-1] for line in lines]
