#!/usr/bin/env python3
"""A hash's first field, deleted and freed, stays for good at a site that had it from a carried file. The sites never agree.

Promise: after a merge every node reads identical values (the brief), a carried file's deletes apply (O44), and a site
founded by `init --secret-file` merges (O50). A written-off site that returns shows the same (O62, docs/merging.md).

Steps: HQ makes a hash with the field `patient`, adds `ward`, and carries a file out. While that is on its way, HQ deletes
`patient`, and enough other keys to start the freeing. The clinic, founded with `init --secret-file`, takes the file in,
and sends one back, as docs/carrying.md says. Later a link joins the sites.

Expected: every node has only `ward`.
Seen: the clinic's keepers go on serving `patient`, in one island with HQ, with other fingerprints and no warning.
So does a keeper that has lost its newest log, or starts from an old copy of its folder (O66, O73), with no split and no file.
Cause, from the code: the list of survivors (`store/survivors.go`) names writes by their dots alone. A hash's head keeps the
write that made the hash, whose dot is also that of the first field. So the field counts as a survivor.

Usage: FILE ATOLL_BINARY [--control]. In the control the deleted field is the one that was added second.
"""

from lib.byhand import Node, World, judge, settle, split
from lib.case import sleep, within
from lib.resp import Conn


def test(world: World, control: bool) -> tuple[bool, str]:
    hq = world.mesh("ab", "--beacons=false", "--site", "hq")
    secret = ["--secret-file", hq[0].dir + "/secret"]
    clinic = [Node(world, name, ["--beacons=false", "--site", "clinic", *secret]) for name in "xy"]
    world.run("init", "--dir", clinic[0].dir, "--id", "x", *secret).check_returncode()
    split(hq, clinic)
    clinic[0].start()
    clinic[1].start("--seed", f"127.0.0.1:{clinic[0].mesh},127.0.0.1:{hq[0].mesh}")
    settle(clinic)

    for field in ["ward", "patient"] if control else ["patient", "ward"]:
        hq[0].ask("HSET", "bed:7", field, "1")
    hq[0].cli("carry", "out", "hq.atoll").check_returncode()
    hq[0].ask("HDEL", "bed:7", "patient")
    Conn(hq[0].resp).pipeline([command for i in range(1500) for command in (("SET", i, 1), ("DEL", i))])
    sleep(35)
    clinic[0].cli("carry", "in", "hq.atoll").check_returncode()
    clinic[0].cli("carry", "out", "clinic.atoll").check_returncode()
    hq[0].cli("carry", "in", "clinic.atoll").check_returncode()
    split()
    settle(hq + clinic)

    def fields() -> dict[str, list[str]]:
        return {node.name: node.ask("HKEYS", "bed:7") for node in hq + clinic}

    agreed = within(35, lambda: all(have == ["ward"] for have in fields().values()), every=1)
    return not agreed, f"the nodes have {fields()}"


judge(test)
