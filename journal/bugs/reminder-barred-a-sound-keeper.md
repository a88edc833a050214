# A restarted keeper refused its apps once a site rejoined

**Found by** a model-run tester who checked records of clients' requests.

**Seen.** A site changed sides, and a keeper later restarted. From the next merge it refused old keys, increments and collections, until the third site was back.

**Cause.** The site's old adverts put the keeper in the third site's view for a moment, which left a reminder of an epoch that it had never followed. Its next run took every reminder as a loan from that epoch's leaders.

**Fix.** A reminder says whether its node only left too soon to report on its disk. Such a one still takes away the epoch's excuses, but makes no loan: a node shows nothing unsaved until its witnesses have seen its bad disk for 4 s, and those then remind it. A reminder that 0.6.0 saved counts as one of a bad disk.

**Tests.** `TestOnlyAReminderOfABadDiskMakesTheNextRunWait`, and `test/cases/short-outage/restarted-keeper-refuses-once-a-site-rejoins`.
