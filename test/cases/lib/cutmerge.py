"""A merge of two sites that a second split cuts short, so that site a has heads without their rows."""

import os
from typing import Any

from lib.case import SetupError, sleep, until
from lib.resp import Refusal
from lib.up import SteadySites, radio, site

Commands = list[tuple[Any, ...]]


class CutMerge(SteadySites):
    def __init__(self, binary: str) -> None:
        super().__init__(binary, [site("a", 64, 63), site("b", 16, 15)], [radio("ab")])

    def save(self, node: str, commands: Commands) -> None:
        if refusals := [reply for reply in self.at(node).pipeline(commands) if isinstance(reply, Refusal)]:
            raise SetupError(refusals[0])

    def part(self) -> None:
        self.split("b")
        self.settle(["b-0", "b-1"])
        self.settle(["a-0", "a-1"])

    def cut(self, far: Commands, near: Commands) -> None:
        """Site b runs far in a split, and site a runs near in the merge. It ends in the second split."""
        sleep(1)
        self.part()
        self.save("b-1", [("SET", os.urandom(8), os.urandom(30000)) for _ in range(60)] + far)
        self.fault("link", name="ab", mbit=1)
        self.fault("heal")
        until("common host", lambda: self.status("b-1").get("host") == "a-0")
        sleep(2)
        self.save("a-1", near)
        self.part()

    def heal(self) -> None:
        self.fault("link", name="ab", mbit=40)
        self.fault("heal")
        self.settle(list(self.nodes))
        sleep(5)
