# Small sites that come and go

## The problem

`convoy` has 50 sites, 118 nodes and only 320 writes a second, and one truck leaves or returns each second. On real processes 3 to 10% of its writes were never
saved, 10 to 27% of reads were refused, and writes waited over 12 s. The simulator shows the same with free processors (writes wait up to 19.7 s), so the links are the limit.

In its first 30 s, before the collapse, adverts took 21 Mbit/s on all links together, and the writes 12. The nodes issued 103 adverts a second.
A count of what had changed in each, on four invented fleets of 24 sites, gave about:

| Share | What had changed |
|---|---|
| A third | `NewLosers`, on and off at every keeper in every merge |
| A quarter | The account's epoch |
| A sixth | The account's `Awaits` |
| A tenth | Its `Beyond` |
| The rest | Links, searches and notices: the only news of the truck itself |
