#!/usr/bin/env python3
"""ioredis at its defaults must count no increment twice when its node is killed and started again.

A Node app takes turns: it sends an INCR, works for 60 ms, and sends two more. Each has a key of its own.
The app's node is killed and started ten times. There is no proxy, and the app is never paused.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the app waits for 60 ms, and does not work)
It needs node, and ioredis in test/compat/node_modules or NODE_PATH.
"""

import os
import random
import subprocess
import time

from lib.case import SetupError, run
from lib.up import Mesh

KILLS = 10
APP = """
const r = new (require("ioredis"))(process.argv[1]).on("error", () => {});
const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
const calls = [], count = () => calls.push(r.incr("n:" + calls.length).catch(() => {}));
let going = true;
process.stdin.on("end", () => (going = false)).resume();
(async () => {
  for (; going; await sleep(2)) {
    count();
    if (process.argv[2] === "waits") await sleep(60);
    else for (const end = Date.now() + 60; Date.now() < end; );
    count();
    count();
  }
  await Promise.all(calls);
  console.log(calls.length);
  r.disconnect();
})();
"""


def main(binary: str, control: bool) -> tuple[bool, str]:
    lan = dict(rtt="2ms", mbit=300)
    plan = dict(
        sites=[dict(name="hq", nodes=2, ram_gib=[64, 32], lan=lan), dict(name="far", nodes=1, ram_gib=[8], lan=lan)],
        links=[dict(name="radio", between=["hq", "far"], kind="radio", rtt="2ms", mbit=100)],
    )
    env = {"NODE_PATH": os.path.join(os.environ.get("ATOLL_SRC", "."), "test", "compat", "node_modules"), **os.environ}
    with Mesh(binary, plan) as m:
        words = ["node", "-e", APP, m.nodes["far-0"]["resp"], "waits" if control else "works"]
        app = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env)
        try:
            for _ in range(KILLS):
                time.sleep(4 + random.random())
                m.fault(do="kill", node="far-0")
                m.fault(do="start", node="far-0")
            time.sleep(3)
            sent = app.communicate("", timeout=30)[0]
        finally:
            app.kill()
            app.wait()
        if not sent:
            raise SetupError("the app failed")
        time.sleep(2)
        values = m.conn("hq-0").pipeline([("GET", f"n:{i}") for i in range(int(sent))])
        twice = [i for i, value in enumerate(values) if value == "2"]
        runs = sum(i - 1 not in twice for i in twice)
        return bool(twice), f"{len(twice)} of {len(values)} increments counted twice, at {runs} of {KILLS} kills"


run(main)
