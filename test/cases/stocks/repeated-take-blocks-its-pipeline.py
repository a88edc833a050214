"""A healthy mesh refuses a resent pipeline of two takes at every try, if the first has run already.

Promises: A26 (a repeat gets the first answer), A72, B12 (refusals with no election).
Trigger: plain use. A stock has 7. ATOLL.ONCE takes 3. The app sends that again, with an ATOLL.ONCE take of the last 4 behind it.
Both get TRYAGAIN, however often they are sent.
Cause: sequencer.hasGrants (internal/island/order/stock.go) announces a take before its guard has found it a repeat. Host.review
(internal/island/stock/account.go) plans 3 for it and none for the second, which is then Ungranted and vetoes the request.
Fix: announce no take or put whose ID has run.
The control sends the two one at a time.
"""

from lib.case import run, sleep
from lib.up import Sites, site


def test(_: str, control: bool) -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16)]) as mesh:
        app, takes = mesh.client("a-1"), [("ATOLL.ONCE", f"take-{n}", "ATOLL.TAKE", "beds", n) for n in (3, 4)]
        app.insist("ATOLL.STOCK", "beds", "a", 7)
        app.insist(*takes[0])
        for _try in range(12):
            sleep(0.6)
            if (replies := [app(*take) for take in takes] if control else app.pipeline(takes)) == [4, 0]:
                return False, "the takes gave 4 and 0"
        return True, f"after 7 s of tries, the takes still get {replies}"


run(test)
