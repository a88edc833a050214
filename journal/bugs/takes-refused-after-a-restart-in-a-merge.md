# Takes were refused for some seconds after a holder restarted in a merge

**Found by** a model-run tester with a record of all requests, once. It is a lead, and was not repeated.

**How it showed.** Twelve takes got `TRYAGAIN` with "has yet to agree", the last 10 s after the links were wide again. A keeper had been killed and started in a merge over 1 Mbit/s. Twelve nodes and their load shared three cores, and the median write took 0.2 s.

**Cause.** Not traced, since the run kept no logs. By the code, that keeper's shares open only once it has all that its host has, and a starved keeper is slow to get that.

**Tried.** The same faults on six nodes, with a light load and processor time to spare. None of 220 takes from that keeper's site was refused.

**Cost.** None: nothing was changed.
