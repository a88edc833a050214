"""A script that ends where Redis would go on still keeps its earlier writes, in two ways.

Promise: docs/commands.md (the lack of a library that Redis has undoes a script's writes).
Causes: scriptHost.command judges by find(args[0]).kind, which is a read for GEORADIUS with STORE. And only a missing
global counts as a refusal, not a missing function of redis or cjson.
--control has a SET before cmsgpack.
"""

from lib.byhand import World, judge
from lib.resp import Refusal

SET = "redis.call('SET', KEYS[2], 1) "
SCRIPTS = {
    "georadius": "redis.call('GEORADIUS', KEYS[1], 1, 1, 9, 'km', 'STORE', KEYS[2]) cmsgpack.pack(1)",
    "acl_check_cmd": SET + "redis.acl_check_cmd('GET', KEYS[2])",
    "encode_keep_buffer": SET + "cjson.encode_keep_buffer(true)",
}


def test(world: World, control: bool) -> tuple[bool, str]:
    node = world.mesh("ab")[0]
    node.ask("GEOADD", "teams", 1, 1, "north")
    scripts = {"set": SET + "cmsgpack.pack(1)"} if control else SCRIPTS
    half = [name for name, script in scripts.items() if isinstance(node.once("EVAL", script, 2, "teams", name), Refusal) and node.ask("EXISTS", name)]
    return bool(half), f"these scripts failed and kept their first write: {half}"


judge(test)
