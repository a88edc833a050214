# Two partings at once closed a sound link

**Found by** `TestChaos` seed 610000010, in a sweep of 240. It replays only at 8d09b28.

**How it showed.** Sites `b` and `c` each had a host from 47.7 to 49.8 s, with no real split between them. Five keepers would have served reads just over 2 s old.

**What the log shows.** Standby `c-1` is paused at 45.7 s. At 46.4 s sites `a` and `b` part, since their own link keeps failing. At 46.7 s `c-0` parts from `c-1`, which is in its own site, and in the same step closes its links to `b`.
Those had 10% loss, and are up again 0.15 s later. But the views join only after 3 s, which is the hold-down.

**Cause.** The links from `c-0` to `b` had just opened, and were not advertised yet. So site `a`'s parting took `b` out of the view. During a parting a node closes its links to lost nodes of the named site, even if they answer.
That is meant for links that share the failing radio. But the list of sites was the whole island's, and `c` has a radio of its own. The first guess, that lost packets made the links seem silent, was wrong: they had been heard 15 ms before.

**Fix.** Only a parting by a node of the same site names a site. `TestAnotherSitesPartingClosesNoLinkThatAnswers` fails without that.
With the fix applied to that one decision, so that the seed still replays, `b` and `c` follow one host and no read is old.
