#!/usr/bin/env python3
"""O25: a connection ends when its user is turned off or loses its password.

Trigger: a provisioning job sends ACL SETUSER for other users, on four connections. Meanwhile an administrator, on another node,
sends `ACL SETUSER job off resetpass`, and gets OK. A connection that was waiting for an answer is never ended. It goes on reading, writing and changing
users, and sending the revocation again does not end it either. There is no fault.
Cause: internal/api/server/acl.go, editUsers calls followRoster(true) after every edit, so whatever arrives during the wait passes for
the connection's own change. After that, SameLogin in followRoster (login.go) excuses the connection for good.
Fix: excuse a connection only if its own edit names its user, and it was still admitted without that edit.
Showed in 6 of 6 runs.

Usage: FILE ATOLL [--control]. In the control the job sends SET.
"""

import threading

from lib.users import admits, login, must
from lib.byhand import World, judge
from lib.case import need, sleep


def main(world: World, control: bool) -> tuple[bool, str]:
    a, b, _ = world.mesh("abc")
    must(a.ask("ACL", "SETUSER", "job", "on", ">job-password", "~*", "+@all"))
    jobs, done, sent = [login(b, "job", "job-password") for _ in range(4)], threading.Event(), []

    def provision(job):
        try:
            while not done.is_set():
                name = f"tablet-{len(sent) % 20}"
                sent.append(job("SET", name, "1") if control else job("ACL", "SETUSER", name, "on", ">a-long-password", "~beds:*", "+@read"))
        except OSError:
            pass

    def use(job):
        try:
            return [job("GET", "plans"), job("SET", "beds", "0"), job("ACL", "SETUSER", "another", "on", ">x", "~*", "+@all")]
        except OSError:
            return ["closed"]

    threads = [threading.Thread(target=provision, args=[job]) for job in jobs]
    for thread in threads:
        thread.start()
    try:
        need(10, "the job does not run", lambda: len(sent) > 20, every=0.01)
        must(a.ask("ACL", "SETUSER", "job", "off", "resetpass"))
    finally:
        done.set()
        for thread in threads:
            thread.join()
    sleep(2)
    must(b.ask("ACL", "SETUSER", "job", "off", "resetpass"))
    must(a.ask("SET", "plans", "made after the revocation"))
    sleep(2)
    must(admits(b, "job", "job-password"), False)
    served = [answers for answers in map(use, jobs) if "OK" in answers]
    return bool(served), f"expected the revoked user's 4 connections to end; 4 s later {len(served)} are served, and GET, SET and ACL SETUSER got {served[:1]}"


if __name__ == "__main__":
    judge(main)
