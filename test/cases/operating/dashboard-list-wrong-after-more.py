#!/usr/bin/env python3
"""After a conflict on the second page is dismissed, the dashboard's list must drop its key, and list none twice.

There are 120 keys with a conflict. In Chromium: Conflicts, More, open the 60th key, Dismiss, and More to the end.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control it is the 10th key, on the first page)
"""

import json
import os
import subprocess

from lib.case import SetupError, free_port, need
from lib.disk import Mesh, main

STEPS = """(async () => {
  const pause = () => new Promise((go) => setTimeout(go, 1000)), more = document.getElementById("more");
  const rows = () => [...document.querySelectorAll("#found li button")];
  window.confirm = () => true;
  for (let i = 0; i < 10 && more.hidden; i++) await pause();
  more.click(); await pause();
  if (rows().length !== 100) return null;
  rows()[ROW].click(); await pause();
  [...document.querySelectorAll("#detail button")].find((b) => b.textContent === "Dismiss").click(); await pause();
  while (!more.hidden) { more.click(); await pause(); }
  return rows().map((b) => b.firstChild.textContent);
})()"""


def browse(url: str, steps: str, folder: str) -> list[str] | None:
    flags = f"--headless --no-sandbox --disable-gpu --disable-background-networking --no-first-run --remote-debugging-pipe --user-data-dir={folder}"
    browser = subprocess.Popen(["sh", "-c", f"exec chromium {flags} about:blank 3<&0 4>&1 >/dev/null 2>&1"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert browser.stdin and browser.stdout
    into, out = browser.stdin.fileno(), browser.stdout

    def wait_for(field: str, value: object) -> dict:
        while True:
            text = b""
            while (byte := out.read(1)) != b"\0":
                if not byte:
                    raise SetupError("the browser has ended")
                text += byte
            if (message := json.loads(text)).get(field) == value:
                return message.get("result", {})

    def call(method: str, session: str = "", **params: object) -> dict:
        os.write(into, json.dumps({"id": 1, "method": method, "params": params} | ({"sessionId": session} if session else {})).encode() + b"\0")
        return wait_for("id", 1)

    try:
        tab = call("Target.attachToTarget", targetId=call("Target.createTarget", url="about:blank")["targetId"], flatten=True)["sessionId"]
        call("Page.enable", tab)
        call("Page.navigate", tab, url=url)
        wait_for("method", "Page.loadEventFired")
        return call("Runtime.evaluate", tab, expression=steps, awaitPromise=True, returnByValue=True)["result"].get("value")
    finally:
        browser.terminate()
        browser.wait()


def test(mesh: Mesh, control: bool) -> tuple[bool, str]:
    nodes, port = [mesh.add(name, ram) for name, ram in zip("ab", (16, 12))], free_port()
    nodes[0].extra = ["--http", f"127.0.0.1:{port}"]
    mesh.found(nodes[0])
    for node in nodes:
        node.start()
    keys, row = [f"k{i:03}" for i in range(120)], 9 if control else 59
    need(20, "the mesh did not start", lambda: nodes[0].do("MSET", *(word for key in keys for word in (key, "old"))) == "OK")
    nodes[0].do("ATOLL.REPLACE", *(word for key in keys for word in (key, "new")))
    need(20, "the node serves no reads", lambda: nodes[0].do("GET", keys[0]) == "new")
    shown = browse(f"http://127.0.0.1:{port}/#conflicts", STEPS.replace("ROW", str(row)), f"{mesh.root}/browser")
    if not shown or nodes[0].do("ATOLL.CONFLICTS", keys[row]) != []:
        raise SetupError("the conflict was not dismissed")
    twice, stays = len(shown) - len(set(shown)), keys[row] in shown
    return twice > 0 or stays, f"{len(shown)} rows for 119 keys: {twice} twice, and the settled key is {'still' if stays else 'not'} listed"


main(test)
