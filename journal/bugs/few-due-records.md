# A host gave way while it waited to ask for six records

**Found by** `TestCopiedFoldersMeetTheirMesh`, which failed on 6 of 640 runs of new seeds with two needless changes of host.

**Cause.** Records that a copied host had saved are due at once, since its ID was never absent. They were too old to resend, and a parcel waited 0.3 s for the tree to settle.
A host that lacks due records for 0.5 s loses its standing.

**Fix.** A gap of up to 1,000 records is asked for at once. The wait is only there to keep a long transfer off a link that will not stay.

**Test.** `TestAFewOldRecordsNeedNoSettledTree`. The first test now passes 720 runs of 720 in the layouts that had failed.

**What failed on the way.** Opening the shut link as soon as the copy had left let its last advert unseat the real host. Sparing only gaps that reads had waited for was too late.
