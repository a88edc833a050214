# A parting closed links that worked

**Found by** a sweep of storms (seed 85000138) and a model-run tester of the mesh (`test/cases/one-host/one-radio-parts-whole-site`, `one-host/parting-spreads-after-heal`).

**How it showed.** Two hosts granted the same locks, and reads were up to 6.3 s old, while sound paths joined the sites.

**Cause.** One node judged a path by its own links, and its advert made every node of its site close all links to the other. That included nodes with a radio of their own,
and nodes that met it only after the fault, with a host and full service. Any view with that advert also cut its wait for a real split.

**Fix.** Each node closes only links that are silent now, and only while it is unserved itself. The wait is cut only if the other site has really left the view. A parting ends once it has brought service.

**Tests.** `TestOneGatewaysFlappingRadioMakesNoSecondHost` and `TestNodesThatReturnFromAPartingLeaveTheirSiteItsHost`, which fail on 3 and 2 seeds of 5 without the fix.

Storm 731906328 then gave old reads in another way. A node whose only links to a site had led to two nodes that died blamed the path, though the site was in view. When a real break came, its side elected at once.
A lost node now counts only if its whole site is gone, and a parting side waits 0.7 s from its last loss (`TestNoSidePartsFromASiteThatIsInViewForTheSakeOfOneNode`).

**Weighed and not done.** Deleting parting. Breaks of under 2 s, with meetings too short for a write, would then stop a side for as long as they lasted.

**What remains.** If every path between two sides keeps failing, each gets a host, and they stay apart until 3 s after their views lost each other, even if the last break was the last.
No node can tell that break from one that will come again.
