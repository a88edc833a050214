"""A keeper behind a thin link gives an old value for its own saved write, after a crash (B9, B10, A16).

Trigger: a site's link is too thin for the feed, so its keepers serve through the host's site. An app saves a write at one
of them. Within about 2 s that keeper crashes, with a sound disk, and it starts again while the link is down, as in a power
cut of the site. It then answers from its copy, which lacks the write. The manual excepts only caches and old disks, and
this node's status says keeper. If the site's other keeper stays up, the old value shows only until that one's gift lands.
Cause: internal/role/member/returns.go, bequest, saves what a node has shown only every 2 s, also for a keeper that
reach.go, upstream, has sent to another site. Nothing on its disk says that its copy was out of use.
Fix: sync a mark before the first answer through another node, and clear it once the copy has caught up. After a start
with that mark, refuse until the copy has all that the host held, or else log the states of the site's saved writes.
Seen: 4 of 4 runs. The control has a link of 40 Mbit/s.
"""

from lib.behind import far_site, keep_busy
from lib.case import eventually, now, run, sleep
from lib.resp import Refusal


def test(binary, control):
    with far_site(binary, 40 if control else 0.3) as mesh:
        app = mesh.at("b-0")
        eventually("the first write", lambda: app("SET", "beds", 0) == "OK")
        stop = keep_busy(mesh)
        sleep(8)
        saved, end = 0, now() + 0.3
        while not saved or now() < end:
            saved += 1
            eventually("a saved write", lambda: app("SET", "beds", saved) == "OK")
        role = mesh.status("b-0").get("role")
        mesh.fault("kill", node="b")
        mesh.split("b")
        stop.set()
        mesh.fault("start", node="b")
        end = now() + 12
        while isinstance(got := mesh.at("b-0")("GET", "beds"), Refusal) and now() < end:
            sleep(0.2)
        return not isinstance(got, Refusal) and got != str(saved), f"b-0 ({role}) saved beds={saved}; after its restart expected that or a refusal, got {got!r}"


run(test)
