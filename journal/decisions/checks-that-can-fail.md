# Checks that could hide a bug

**Problem.** A model-run review of the tests listed checks that pass more than the promises allow.

| Check | Before | Now |
|---|---|---|
| Storm 284, an expected failure | Any error passed, even a lost write or a panic | Only a long wait does |
| The open cases | One passed even if it crashed | One that twice reaches no verdict fails the run |
| The simulator's judge of old reads | A node's own floor excused any missing value below it | It does so only if the world has seen that write replaced |
| `tidewater` as a test | It only logged a wait of any length | Any broken promise fails it |
| The data types | Only `demo` used them | `--types` adds them to any drill |

**Why a flag.** A second file for each scenario would repeat its mesh and its faults, and the two would drift apart. Turning the types on in the present files would change the load behind every recorded figure.

**Why a second try for an open case.** Eight run side by side, and a busy machine can spoil a set-up. A fault of the script or a crashed node comes again. A verdict is never tried twice.

**Left.** The audit still excuses waits and an old `XREAD` under strain. The drill still leaves the islands undefined under flapping. `rotAll` still undoes damage that loses a write on every disk, since no node could serve after that.
