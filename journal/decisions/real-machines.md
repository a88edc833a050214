# Real machines, after the redesign

## The questions

One machine of 32 cores leaves three open.

1. Does a saved write survive a real power cut, with the new logs, checkpoints and asynchronous syncs? A killed process keeps the page cache, so a local drill cannot tell.
2. Does a site that loses power at peak load return within the 5 s? It did not in six runs of six before. `tidewater` takes 27 of one machine's 32 cores,
   and waits 4.4 to 5.3 s where the simulator, with free processors, waits 3.25 s. Only separate machines show how much of that is the design's.
3. Does `ocean` hold? `ocean-light` collapses on one machine, whose cores its 1,000 processes fill, so it says nothing of the design.

The first two need twelve machines, a site each, and one for the clients of the site that loses power. The third needs thirty.
