"""A merge that a second split cuts before it has brought the far site's transfer."""

from lib.case import sleep
from lib.up import Client, Sites, radio, site


class CutMerge(Sites):
    def __init__(self) -> None:
        super().__init__([site("a", 64, 32), site("b", 16, 8)], [radio("ab", mbit=2)])

    def begin(self) -> Client:
        """In a split, site b moves 5 of 100 from depot to tank. Gives a client at site a once the sites share a host again."""
        near, far = self.client("a-1"), self.client("b-1")
        far.insist("MSET", "depot", 100, "tank", 0)
        sleep(1)
        self.split("b")
        self.agree("b-0", "b-1")
        self.bulk("b-1", 1600)  # A merge brings older writes first.
        sleep(3)
        far.insist("ATOLL.EXEC", 3, "DECRBY", "depot", 5, 3, "INCRBY", "tank", 5)
        self.bulk("b-1", 600)
        near.insist("SET", "near", 1)
        self.fault("heal")
        self.agree()
        return near

    def cut(self) -> None:
        self.split("b")
        sleep(5)
