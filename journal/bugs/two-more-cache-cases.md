# Two more cases of nodes that refused

| Case in `cases/` | Found by | How it showed | Cause and fix |
|---|---|---|---|
| `commands-run/cache-refuses-del-of-large-keys` | A model-run tester of clients | After its keeper restarted, a quiet cache refused a `DEL` of 40 keys of 60 kB on every try | Not traced apart. It was mended with the other commands that were refused for what their keys hold (`13dea82`). |
| `short-outage/restart-beside-host-refuses` | A model-run tester of the fixes to merges | One node of a two-node site restarted in a merge, and refused all keys for 40 s | `ChooseKeeper` spared the host before it kept to its site. It now stays in its site first (`1d40218`). |

The cases are their tests.
