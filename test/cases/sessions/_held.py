"""A command whose packets are lost until its app has closed the connection and saved its next write on another."""

import subprocess

from lib.byhand import Node, split
from lib.case import SetupError, sleep
from lib.resp import Conn, Refusal


def overtake(node: Node, held: list[str], later: str, control: bool) -> None:
    split()  # which makes sure that the namespace is its own
    leaver, app = Conn(node.resp), Conn(node.resp)
    leaver("PING")
    if not control:
        rule = f"tcp sport {leaver.sock.getsockname()[1]} tcp dport {node.resp} drop;"
        subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{ chain in {{ {rule} }}; }}\n", text=True, check=True)
    leaver.send(*(command.split() for command in held))
    sleep(0.3)
    leaver.close()
    if isinstance(answer := app(*later.split()), Refusal):
        raise SetupError(answer)
    split()
    sleep(2.5)
    app.close()
