# Trains, and spare keepers

A batch goes at once only towards the keepers that wait for it. Elsewhere it leaves with the link's next packet, or within 50 ms.

In virtual time (`TestPeakFigures`, calm `convoy`), all nodes then send 22,800 packets a second, from 49,700. A write's p50 and p99 go from 79 and 175 ms to 83 and 181.
