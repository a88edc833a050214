# With every node wiped, no tool pointed to `recover`

**Found by** a model-run tester of operator tools: `test/cases/disks/all-wiped-points-away-from-recover`.

**Cause.** Empty nodes elect no host, so nothing said `no keeper`, and all the advice hung on those words. `restore` said that running it again would finish the job.

**Fix.** The status names `recover` when there is no host, and so does a restore or import that is refused from its first key.

**Test.** The case. It first also asked that reads say `no keeper`, as the manual did. Nodes that have never had a host cannot tell an emptied mesh from one whose founder is not up yet, so the manual and that part of the case were changed.
