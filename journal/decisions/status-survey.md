# Surveying links instead of flooding their figures

The dashboard must show each link's path and loss, and merge progress, on every node. Adverts carry only a quantised round trip. A cache has links only inside its site and takes no part in a merge, so most nodes knew none of these.

1. Put the figures in adverts. Loss moves all the time, and today no advert flows in calm. Every change would reach 400 nodes, whether or not anyone is looking. Not built.
2. Have the browser ask other nodes. It may not be able to reach them, and their HTTP addresses are not known to the mesh. Not built.
3. Ask the few nodes that matter, along the view's tree, when the status is requested. Chosen.

At 400 nodes and 12 sites, a status that waits for a survey took 75 ms on a cache, and one within the next 900 ms took 1 ms. With nobody looking it sends nothing. Surveys share the control class with elections, so they are dropped when 16 KiB wait there, and a node answers at most 20 a second. `/metrics` starts none, since every node is scraped.

## What looking at it changed
- A lone node listed every other as unreachable, and advised forgetting them. It now reports only that it is alone.
- On a machine starved of processor time, a cache among 400 nodes still saw a host while its commands waited for seconds, and no warning said so. The `commands_failing` warning comes from what apps are really told.
- Labels hid links, and on a phone links ran behind sites. Links now leave a site level, and a label looks for a free spot.

## Metrics
The Prometheus library, with the HTTP API and the page, added 2.2 MiB to an idle cache, of which 0.5 MiB is its own and not shared code. Its registry is built at the first scrape. Commands are counted in plain atomics, once for each run of like commands on a connection. Timing a node with and without the counting showed only noise (250 to 510 ns a pipelined `GET`, either way, on the shared machine). A profile put it at about 1%.
