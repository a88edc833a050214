# The rescue failed on a node's own LAN address

**Found by** a model-run tester of users and guards (`test/cases/guards/rescue-fails-on-own-address.py`).

**How it showed.** The right secret got `WRONGPASS`.

**Cause.** Only loopback counted as the node's machine.

**Fix.** A connection from the address that it goes to counts too.

**Tests.** `TestTheRescuerComesFromAnyAddressOfTheNodesMachineAndNoOther`.

**Cost.** None.
