"""A user may run a command by itself or in MULTI, and is refused the same in ATOLL.EXEC or over HTTP.

Promise (docs/users.md; O16, O18): users' rights "apply to the whole mesh, including HTTP"; %W only writes.

Steps and what was seen, with no fault:
- A sensor with %W~log:* sends LPUSH and LTRIM. MULTI saves them. ATOLL.EXEC, which is the Go client's
  Transact and the only form that is safe to resend, gets NOPERM.
- A user with +@read +@write may PERSIST a hash. PATCH ?ttl=none gives 400, "the wrong kind of value", and the deadline stays.

Cause (read): after its parts have passed, `refusalFor` (internal/api/server/rights.go) judges ATOLL.EXEC's ops again with
`mayApply`, which knows nothing of `showsNoValue`. `retimeKey` (internal/api/web/keys.go) needs ATOLL.EXEC, and without that
right falls back on GETEX, which takes only strings.

In the control both users have all rights.
"""

import base64
import http.client

from lib.case import run
from lib.resp import Refusal
from lib.up import Client, SteadySites, site


def test(binary, control):
    with SteadySites(binary, [site("a", 64, 32)]) as mesh:
        admin, sensor, wrong = Client(mesh.nodes["a-0"]["resp"]), mesh.at("a-0"), []
        admin.insist("ACL", "SETUSER", "sensor", "on", ">secret", "+@all", "~*" if control else "%W~log:*")
        admin.insist("ACL", "SETUSER", "app", "on", ">secret", "~*", *(["+@all"] if control else ["+@read", "+@write"]))
        sensor("AUTH", "sensor", "secret")
        if isinstance(reply := sensor("ATOLL.EXEC", 3, "LPUSH", "log:1", "x", 4, "LTRIM", "log:1", 0, 9), Refusal):
            wrong.append(f"ATOLL.EXEC gave {reply}")
        admin.insist("HSET", "ward", "beds", 1)
        admin.insist("EXPIRE", "ward", 100)
        web = http.client.HTTPConnection(mesh.nodes["a-0"]["http"], timeout=10)
        web.request("PATCH", "/v1/keys/ward?ttl=none", headers={"Authorization": "Basic " + base64.b64encode(b"app:secret").decode()})
        if (status := web.getresponse().status) != 204:
            wrong.append(f"PATCH ?ttl=none gave {status}")
        return bool(wrong), "; ".join(wrong) or "both were served"


run(test)
