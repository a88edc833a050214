#!/usr/bin/env python3
"""A bed board whose browser has a bad link must take one bed for one click, and must not call an old count live.

Chromium reaches the board through a relay. First the relay ends one connection in place of passing on the answer to a click.
Then it passes nothing for 30 s, as when a phone leaves the Wi-Fi, while the last beds are taken elsewhere.
Usage: python3 FILE ATOLL_BINARY [--control]    (in the control the relay passes everything)
It needs Chromium, Go, and Atoll's source: run it inside a checkout, or set ATOLL_SRC.
"""

import os
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import unquote

from lib.case import free_port, need, run
from lib.up import Mesh

# It clicks once, and keeps reporting what the board's own page shows.
DRIVER = b"""<iframe src="/"></iframe><script>
let clicked = false;
setInterval(() => {
  const page = frames[0].document, take = page.querySelector("#shelters [value=take]");
  if (!take) return;
  if (!clicked) take.click();
  clicked = true;
  fetch(`http://localhost:${location.port}/shown/${page.querySelector("#state").textContent} ${page.querySelector("#shelters strong").textContent}`, {mode: "no-cors"});
}, 1000);
</script>"""


class Relay:
    def __init__(self, board: int, loses_answer: bool) -> None:
        self.board, self.loses_answer, self.silent, self.shown = board, loses_answer, False, ""
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            threading.Thread(target=self.forth, args=(self.listener.accept()[0],), daemon=True).start()

    def forth(self, browser: socket.socket) -> None:
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.board)) as board:
            threading.Thread(target=self.back, args=(board, browser), daemon=True).start()
            while data := browser.recv(65536):
                if data.startswith((b"GET /driver", b"GET /shown/")):
                    self.shown = unquote(data.split()[1].decode()).removeprefix("/shown/")
                    browser.sendall(b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: %d\r\n\r\n%s" % (len(DRIVER), DRIVER))
                elif not self.silent:
                    board.sendall(data)

    def back(self, board: socket.socket, browser: socket.socket) -> None:
        with suppress(OSError):
            while data := board.recv(65536):
                if self.loses_answer and data.startswith(b"HTTP/1.1 204"):
                    self.loses_answer = False
                    browser.shutdown(socket.SHUT_RDWR)
                elif not self.silent:
                    browser.sendall(data)


def main(binary: str, control: bool) -> tuple[bool, str]:
    with Mesh(binary, dict(sites=[dict(name="a", nodes=3, ram_gib=[64, 32, 16], lan=dict(rtt="2ms", mbit=300))])) as m:
        program, port = Path(m.dir, "board"), free_port()
        subprocess.run(["go", "build", "-buildvcs=false", "-o", program, "./examples/bedboard"], cwd=os.environ.get("ATOLL_SRC", "."), check=True, timeout=90)
        need(10, "no write", lambda: str(m.ask("a-2", "ATOLL.ONCE", "first", "ATOLL.STOCK", "beds:North", "a", 12)) == "12")
        quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        started = [subprocess.Popen([program, "-nodes", m.nodes["a-2"]["resp"], "-listen", f"127.0.0.1:{port}"], **quiet)]
        try:
            time.sleep(1)
            relay = Relay(port, not control)
            flags = ["--headless", "--no-sandbox", "--disable-background-networking", "--remote-debugging-port=0", f"--user-data-dir={m.dir}/browser"]
            started.append(subprocess.Popen(["chromium", *flags, f"http://127.0.0.1:{relay.listener.getsockname()[1]}/driver"], **quiet))
            need(30, "the page did not load", lambda: relay.shown.startswith("Live"))
            time.sleep(3)
            left = m.ask("a-2", "GET", "beds:North")
            relay.silent = not control
            m.ask("a-2", "ATOLL.TAKE", "beds:North", left)
            time.sleep(30)
        finally:
            for process in started:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        wrong = left != "11" or relay.shown.startswith("Live") and relay.shown != "Live 0"
        return wrong, f"one click left {left} of 12 beds; 30 s after the count became 0 the page shows: {relay.shown}"


run(main)
