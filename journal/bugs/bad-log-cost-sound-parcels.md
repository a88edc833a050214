# One bad byte in a log cost a keeper its sound parcels

**Found by** a model-run tester of the fixes for damage (`test/cases/disks/bad-log-deletes-sound-parcel`).

**How it showed.** Three keepers that had merged since their last checkpoint each got one bad byte in an earlier write. All three deleted their parcels, and the merged keys were gone.

**Cause.** A start passed over a parcel whose needs were not held, as one that a crash had kept from being shown. The repair then swept it away.

**Fix.** After damage such a parcel is joined all the same. What it shows of the lost records goes under a [stand-in](checkpoint-shows-lost-log.md).

**Test.** `TestABadLogFrameCostsNoParcelThatRequiresIt` in `replica`. `TestDiskChaos` missed it, because it undoes damage after which a start would lack a saved write.
