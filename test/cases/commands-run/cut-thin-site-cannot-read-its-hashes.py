"""A site behind a thin link cannot read the hashes that it has saved, once that link fails (B16, A18).

Trigger: a site's link is too thin for the feed, and an app there saves an HSET. The link fails. The site's two sound
keepers elect a host, but refuse to read that hash for as long as the split lasts. A string that was saved so is readable.
Cause: internal/role/cache/saved.go, noteSaved, and gifts.go, Give, carry a collection's head without all its rows.
select.go, mayLackRows, then makes each read wait for a copy that has all that the node has shown.
Fix: remember that the site's own writes were the only changes to that head since the copy, and serve from the copy and
their rows. At least serve the named members that were given.
Seen: 2 of 2 runs. The control has a link of 40 Mbit/s.
"""

from lib.behind import far_site, keep_busy
from lib.case import eventually, now, run, sleep
from lib.resp import Refusal


def test(binary, control):
    with far_site(binary, 40 if control else 0.3) as mesh:
        app = mesh.at("b-0")
        eventually("the first write", lambda: not isinstance(app("HSET", "ward", "beds", 1), Refusal))
        stop = keep_busy(mesh)
        sleep(8)
        eventually("a write over the link", lambda: not isinstance(app("HSET", "ward", "beds", 2), Refusal))
        mesh.split("b")
        stop.set()
        mesh.settle(["b-0", "b-1"])
        end = now() + 15
        while isinstance(got := app("HGET", "ward", "beds"), Refusal) and now() < end:
            sleep(0.2)
        return got != "2", f"expected the app's own field 2 within 15 s of the site's election, got {got!r}"


run(test)
