#!/usr/bin/env python3
"""Some scripts give other numbers than Lua 5.1 does, or fail halfway at a limit that the manual does not state.

Usage: FILE ATOLL_BINARY [--control]

Promises: A51, A65 (passing a limit undoes a script's writes), docs/commands.md ("Lua 5.1, with string, table, math").
Trigger: plain use. The expected replies are Valkey 9.1's. The control has like scripts that avoid each difference.
Cause, all in internal/api/lua: math.go and operators.go use Go's Log10 and Pow, which are not correctly rounded;
  machine.call fails at maxCallDepth (200), tail calls too, with an ordinary error that keeps earlier writes; replyTable
  (redis.go) knows no big_number or verbatim_string; decodeJSON is encoding/json's; the lexer takes "--[=" for a long comment;
  and math.mod, string.gfind and table.foreach are missing.
Fix: round Log10 and Pow where an exact result exists; raise the depth, or make it a stop that undoes the script; add the rest.
Seen: in every run.
"""

from lib.three import three
from lib.byhand import judge
from lib.resp import Conn, Refusal

# Each has a script, its control, and the reply to both.
SCRIPTS = [
    ("return math.floor(27^(1/3))", "return math.floor(9^(1/2))", 3),
    ("return math.floor(math.log10(1e15))", "return math.floor(math.log10(2e15))", 15),
    ("return math.ceil(math.log10(0.1))", "return math.ceil(math.log10(0.09))", -1),
    ("return {big_number='123'}", "return '123'", "123"),
    ("return {verbatim_string={format='txt', string='hi'}}", "return 'hi'", "hi"),
]
DEEP = """local function sum(n, total) if n == 0 then return total end return sum(n - 1, total + 1) end
redis.call('DECRBY', KEYS[1], ARGV[1])
return redis.call('INCRBY', KEYS[2], sum(tonumber(ARGV[1]), 0))"""


def test(world, control):
    app, wrong = Conn(three(world)[1].resp), []
    for *scripts, want in SCRIPTS:
        if (got := app("EVAL", scripts[control], 0)) != want and not isinstance(got, Refusal):
            wrong.append(f"{scripts[control][7:]} gave {got}, not {want}")
    reply = app("EVAL", DEEP, 2, "from", "to", 150 if control else 250)
    if sum(int(v or 0) for v in app("MGET", "from", "to")) != 0:
        wrong.append(f"a transfer with 250 tail calls was left half done ({reply[:40]!r})")
    return bool(wrong), "expected Lua's results or a refusal that changes nothing; " + ("; ".join(wrong) or "they came")


judge(test)
