"""Sessions leave a site with their tokens as it is cut off, and count on three keys, so that those gather claims. Leaders die meanwhile.

Each increment adds 1, and is pipelined with a read and a write of the session's own key. A counter must never show a session less than it
has seen, and must end with each saved increment once. In a settled island, no two increments may get one answer.

Usage: python3 FILE ATOLL_BINARY SEED
"""

import random
import sys
import threading
from collections import Counter

from lib.case import conclude, now, sleep, within
from lib.resp import Refusal
from lib.up import Sites, radio, site

KEYS, NODES = ["x", "y", "z"], dict(a=["a-2", "a-3", "a-4"], b=["b-2", "b-3"])


class Roamer(threading.Thread):
    def __init__(self, mesh, name, home, away):
        super().__init__(daemon=True)
        self.draw, self.name, self.goes_on = random.Random(name), name, True
        self.first, self.client = (mesh.client(self.draw.choice(NODES[at])) for at in (home, away))
        self.side, self.answers, self.doubts, self.wrong, self.seen = away, [], Counter(), [], Counter()

    def run(self):
        turn = 0
        while self.goes_on:
            key, turn = self.draw.choice(KEYS), turn + 1
            total, _, shown, second, own = self.client.pipeline(
                [["INCR", key], ["SET", self.name, -turn], ["GET", key], ["SET", self.name, turn], ["GET", self.name]])
            if isinstance(total, int):
                self.answers.append((now(), self.side, key, total))
            self.doubts[key] += str(total).startswith("UNCERTAIN")
            for value, least in (total, 1), (shown, 0):
                if not isinstance(value, Refusal):
                    self.check(int(value or 0) >= self.seen[key] + least, f"{key} was {self.seen[key]}, and then {value}")
                    self.seen[key] = int(value or 0)
            self.check(second != "OK" or isinstance(own, Refusal) or own == str(turn), f"its own key was set to {turn}, and shows {own}")
            sleep(0.02)

    def check(self, holds, complaint):
        self.wrong += [] if holds else [f"{self.name}: {complaint}"]


def split_once(m, draw, number):
    """Gives the sessions, and the times between which both islands were settled."""
    roamers = [Roamer(m, f"{sys.argv[2]}:{number}:{n}", *draw.sample("ab", 2)) for n in range(80)]
    for roamer in roamers:
        roamer.first.insist("GET", "x")
    tokens = [roamer.first.insist("ATOLL.SESSION") for roamer in roamers]
    m.split("b-0", "b-1", "b-2", "b-3")
    for roamer, token in zip(roamers, tokens):
        roamer.client.insist("ATOLL.SESSION", token)
        roamer.start()
    sleep(5)
    began = now()
    for _ in range(2):
        node = draw.choice(["a-0", "a-1", "b-0", "b-1"])
        m.fault("kill", node=node)
        sleep(draw.uniform(0, 2))
        m.fault("start", node=node)
        sleep(3)
    ended = now()
    m.fault("heal")
    sleep(draw.uniform(0, 1))
    m.fault("pause", node=draw.choice(["a-0", "a-1", "b-0"]), **{"for": f"{draw.randrange(100, 2500)}ms"})
    sleep(5)
    for roamer in roamers:
        roamer.goes_on = False
    for roamer in roamers:
        roamer.join()
    m.agree()
    sleep(3)
    return roamers, began, ended


def test():
    draw, saved, doubts, wrong = random.Random(int(sys.argv[2])), Counter(), Counter(), []
    with Sites([site("a", 64, 32, 16, 1, 1), site("b", 8, 8, 4, 1)], [radio("ab")]) as m:
        for number in range(3):
            roamers, began, ended = split_once(m, draw, number)
            answers = [answer for roamer in roamers for answer in roamer.answers]
            saved.update(key for _, _, key, _ in answers)
            doubts += sum((roamer.doubts for roamer in roamers), Counter())
            wrong += [complaint for roamer in roamers for complaint in roamer.wrong]
            wrong += [f"{answer} came twice" for answer, n in Counter(a[1:] for a in answers if began < a[0] < ended).items() if n > 1]

        def totals():
            return {tuple(m.client(node).insist("MGET", *KEYS)) for node in m.nodes}

        within(30, lambda: len(totals()) == 1)
        ends = totals()
        wrong += [f"{key} ends as {total}" for end in ends for key, total in zip(KEYS, end) if len(ends) > 1 or not 0 <= int(total) - saved[key] <= doubts[key]]
        return bool(wrong), f"saved {dict(saved)}, in doubt {dict(doubts)}, at the end {ends}; {len(wrong)} wrong: {wrong[:5]}"


conclude(test)
