#!/usr/bin/env python3
"""Twenty backups that one keeper serves at once all end well, as when each cache of a site has the same cron job.

Usage: FILE ATOLL [--control]. The control runs twelve.
"""

import subprocess

from lib.byhand import World, judge


def main(world: World, control: bool) -> tuple[bool, str]:
    nodes = world.mesh("abc", each={"a": ["--role", "keeper"], "b": ["--role", "keeper"], "c": ["--role", "cache"]})
    for i in range(300):
        nodes[0].ask("MSET", *[word for j in range(200) for word in (f"k{i}.{j}", "v")])
    commands = [[world.binary, "backup", f"{world.dir}/{i}", "--resp", f"127.0.0.1:{nodes[2].resp}"] for i in range(12 if control else 20)]
    backups = [subprocess.Popen(command, stderr=subprocess.PIPE, text=True) for command in commands]
    said = [backup.communicate(timeout=90)[1].strip() for backup in backups]
    failures = [text for text, backup in zip(said, backups, strict=True) if backup.returncode]
    return bool(failures), f"{len(failures)} of {len(backups)} backups failed {failures[:1]}"


if __name__ == "__main__":
    judge(main)
