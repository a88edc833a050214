# A parting closed a sound link to a third site

**Found by** a sweep (seed 311301725).

**How it showed.** A site's link was swapped for one to another neighbour, with a gap of 0.2 s. The site got a host of its own for over 2 s, and served old reads.

**Cause.** It had been poorly served, and parted from the old path just after the new links had opened. Links between members are advertised only after up to 0.4 s, so its view lost everyone first.
The parting then closed every link to a node outside the view, and held the next ones shut.

**Fix.** A parting spares a link that is open, answers, and leads to another site than the one that it leaves (`view/parting.go`). Its adverts then join the views again, 40 ms later in that seed.

**Test.** `TestAPartingSparesAnOpenLinkToAnotherSite`. The seed passes on its commit with the fix.

**Wrong guess.** That the new links were being held shut. Opening such links sooner changed nothing in the run.
