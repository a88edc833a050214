# 9,500 connections of one machine stalled their node

**Found by** a model-run tester of growth (`test/cases/limits/many-connections-of-one-machine-stall.py`).

**How it showed.** Each connection sent an `INCR` and waited for the reply. On three cores the node saved 4,500 a second at first, and then 2 to 150. Answers took up to 38.7 s.

**Cause.** Two walks grew with the connections, and each write made both.

- A write looks for the nearest earlier input of its machine. That walked the whole line, twice, and read the clock at each place.
- After a stall, an increment looks for the connection that it may be a resend of. That went through every connection which the stall had met.

**Fix.** The line keeps count of the places at its front that nobody need wait for, and a socket knows from where to look for its own. Suspected connections are listed by their increments' digests, as abandoned ones were.
The order of writes is the same. The two were not timed apart.

**Test.** The case. In two runs it saved 10,200 to 18,500 a second, and the longest waits were 2.4 and 1.8 s.

**Left.** Each poll still passes over the line once. So does a pipeline's later write, which looks for closed connections behind it.
