# A parcel that did not fit was dropped

**Found by** a model-run tester of disks (`test/cases/one-host/nearly-full-host-flaps`), and by a review of the code.

**How it showed.** A top node with no room for a parcel took and lost the host's duty five times a second. In the simulator, a node that had reported a parcel and then dropped it left its island refusing reads until the parcel's source came back.

**Cause.** A failed parcel was dropped, and the next small write of `meta` cleared the failure. With a working disk again, the node counted as holding all that it had reported.

**Fix.** The parcel is kept and tried again. Each kind of write has its own failure, which only that write clears. So a node whose disk works will come to hold all that it has accepted.
A failed checkpoint used to mark the disk for 100 ms at each try, and now does not mark it at all.

**Tests.** `TestAHostDoesNotWaitForAParcelThatItsHolderCouldNotWrite` in `sim`, and the `...ThatDoesNotFit...` tests in `replica`.

**Cost.** A node with no room for a parcel stays unhealthy until it has room, gives up its copy or restarts, even if the parcel's source has left.

**Not taken.** Keeping the disk unhealthy until a checkpoint succeeds. Keepers have the same data and often the same disks, so all would stop together while their logs still had room.
