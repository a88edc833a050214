# The status adds a write's time up from its parts

**Problem.** A model-run user got "All is well" with a standby that took 400 ms to sync, with the host behind a satellite, and beside a host whose store was full. A site that refused reads was `ok`, and a full link was blamed on its radio's aim.

| Option | Verdict |
|---|---|
| Stamp requests at each hop | Not built. It costs the write path bytes and work, and says nothing when no write gets through |
| Put each node's figures in its advert | Not built. Load would flood adverts |
| Have the [survey](status-survey.md) ask the nodes on the write's way | Chosen. The write path gains one subtraction for each sync |

Queues at the app's node, its keeper and the host are not measured apart. They are what the apps' mean wait has beyond the other parts.

In the simulator the sum is within 30% of the median write, at five kinds of node. On real processes with a 400 ms standby it said 440 ms, 401 of them for that disk.

## Wrong guesses

- The lesser of the last two syncs read too low, and a standby that is also the app's keeper syncs twice. Together they gave 39 ms for a write of 96. It is now the median of three.
- Counting any sync under way raised a warning for a single one of 101 ms. One now counts from 0.3 s.

## Left

- A scrape of the metrics starts a survey only if that node's writes are slow. Otherwise its parts leave out other nodes' syncs.
- If other traffic fills a link with a short queue, that still shows as loss.
