# The status said that all was well while a spare path was dead

**Found by** a model-run tester who worked from other systems' bug reports (`test/cases/operating/dead-spare-path-is-well`).

**Cause.** Only a path's two ends knew of it, and the status showed one link for each pair of sites.

**Fix.** A node advertises the sites in view to which a wanted link, or a second address of a link, has worked and has now been dead for 10 s (`view/spares.go`). Every status then has the warning `dead_path`.
A thin path raises `thin_path`.

**Test.** `TestEveryStatusNamesADeadSparePath`, for both kinds of path.

**Cost.** A byte in each advert. Nothing tells a node that a path was taken away on purpose, so that warns until the nodes at one end restart. A path that has not worked since they started raises no warning.
