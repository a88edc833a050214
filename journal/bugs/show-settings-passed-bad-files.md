# `serve --show-settings` passed files that could not start

**Found by** a model-run tester of operator tools: `test/cases/operating/show-settings-passes-bad-config`. Six mistakes in a config file passed the check, so an operator who checked and then restarted took the node down.

**Cause.** The check ended before the addresses, the TLS files and the folder were looked at.

**Fix.** It runs the same functions as a start, and reads the folder's identity with no lock, so that the node can be running. It gives the same advice too.

**Test.** `TestShowSettingsRefusesWhatAStartWould`.

**Left.** It cannot say that a port is free, since the running node has it.
