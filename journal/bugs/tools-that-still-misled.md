# Five misleading tools that a new operator still found

**How we knew.** A model that had not seen the project followed the manual on real processes, and went through the list of misleading tools from before 0.4. The README, the modelling page, users, slow writes, beacons and carrying did as they say. A rolling upgrade with one step back failed none of 4,072 increments. At a phone's width, a merge went 2, 11, 21, 31, 41 and 74%, and then gave its end and its seven conflicts.

Five entries of the list were neither mended nor in the known issues. Reading the code showed them.

| Fault | Fix | Option that lost |
|---|---|---|
| A reload closed the opened key | The key is in the browser's history entry | The URL: the page's name is there, and keys would leak into bookmarks |
| A key shown as `tab\u{9}key` could not be searched for | The search undoes the escapes | |
| `field-hospital-1` and `-2` had one label on the map | Names are cut in the middle, and squeezed in whole if that is not enough | Cutting at the first difference still confuses names that differ in two places |
| Only the receive buffer was checked | Both are | |
| The memory limit ignored `memory.high` | The least of the cgroup's and its parents' counts | The library in use reads only `memory.max` |

The three tests in a browser fail without their fixes. `memory.high` was tested only on made-up files, since the machine's memory controller is of cgroup version 1. A cgroup tree that is not at `/sys/fs/cgroup` is not read.

**Left as it is.** An app that wrote 20 KB values faster than a 1 Mbit/s link could carry waited 271 ms for each. The status said "All is well", and put the time down to "waiting behind other writes". That is true, but does not name the link.
