# Resent pipelines

go-redis reads nothing until it has sent a whole pipeline. If sending outlasts its write timeout, it closes the connection and sends it all again.
No reply can stop that. With a paced connection and three attempts, 500,000 increments ended as 1,217,824, and 10,000 as 19,344 and 23,168.
The last two show that it needs no millions: a thin link between the app and its node is enough.

| Option | Why not |
|---|---|
| Start no write until the pipeline has ended | Its end is only a silence, and a multiplexed client has none. Every pipeline would pay that wait. |
| Refuse the resend with `ERR` or `TRYAGAIN` | Both promise that nothing was written, and the app sees only the last attempt's replies. |
| Replay the first attempt's answers | After a wrong guess, a new increment would be acknowledged and dropped. |
| **Recognise the resend, and answer `UNCERTAIN` for what the first attempt may have saved** | Chosen. It is true after a wrong guess too. |

An earlier entry rejected this because the client may still end in a timeout. It may, but it no longer counts twice, and each attempt goes on where the last one stopped.
All three cases now end at exactly the pipeline's count.

The hard part is where a pipeline began. A node that keeps up with a slow sender owes nothing many times within one pipeline, and replies in the client's kernel look read.
So each such moment is a candidate. That alone would take a restarted benchmark for a resend of the last few seconds, so the node also waits to see that the new pipeline is as long.

Left: a resend to another node or after a restart, a first connection whose end never arrives, and replies that a proxy took and lost. In each the node has no evidence.
The first options were judged by reasoning, and not built.
