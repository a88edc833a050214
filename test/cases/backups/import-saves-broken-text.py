#!/usr/bin/env python3
"""An import writes nothing from a file that is cut, wrongly joined or ambiguous.

Usage: FILE ATOLL [--control]. The control imports sound files.
"""

import os

from lib.byhand import World, judge


def main(world: World, control: bool) -> tuple[bool, str]:
    node = world.mesh("ab")[0]
    whole = "key,value\r\nward1,1\r\nward2,1234\r\n".encode("utf-16")
    files = {
        "cut-utf16.csv": whole if control else whole[:-7],
        "half-a-pair.csv": ("key,value\r\nward2,1234" + ("" if control else "\ud83d") + "\r\n").encode("utf-16", "surrogatepass"),
        "ascii-appended.csv": whole if control else "key,value\r\nward1,1\r\nward2,1234".encode("utf-16") + b"\r\nward3,5\r\nward4,6\r\n",
        "field-twice.jsonl": b'{"key":"ward2","value":"1234"%s}\n' % (b"" if control else b',"value":"7"'),
    }
    wrong = {}
    for name, data in files.items():
        with open(os.path.join(world.dir, name), "wb") as file:
            file.write(data)
        node.ask("SET", "ward2", "1234")
        done = node.cli("import", name)
        if (value := node.ask("GET", "ward2")) != "1234":
            wrong[name] = (done.returncode, done.stderr, value)
    return bool(wrong), f"exit status, notes and saved value of the files that were misread: {wrong!a}"


if __name__ == "__main__":
    judge(main)
