# HTTP through the app port, and TLS inside the socket

## How a request reaches the data
HTTP must keep every promise of the Redis port, on keepers and caches, and those live in the connection's code: holding, tokens, fetching, limits.

1. Call the store and the backend from the handlers. That writes the session logic twice. Not built.
2. A pool of Redis connections. A node never forgets what a connection has seen, so one request with a token from the other side of a split would make a pooled connection refuse everyone after it. Not built.
3. A new socket pair and a new client for each request. Chosen.

I expected the set-up to hurt. With `wrk -c32` on the shared machine it gave 28,000 to 30,000 `GET`s a second on a keeper and 22,000 on a cache, at 1,000 keys and at 2 million. That is far above what the dashboard or a script needs, so I added no pool.

A `PUT` returns no ETag. The write's answer has no version, and a read after it could return someone else's, which a later `If-Match` would then overwrite.

`/v1/outcomes` was first a `GET`. Asking bars an unsaved write for good, and another site's page can send a `GET`, so it became a `POST`.

## Watches
The slowest thing was a watch of 2 million keys: 10.0 s on a keeper and 20.6 s on a cache, against 3.3 s and 9.9 s over the Redis port. A third of the handler's profile was flushing whenever its queue ran dry. Gathering events for 2 ms or 16 KiB gave 8.3 to 9.0 s and 14.9 s, in single runs on a busy machine. The rest is parsing the stream and encoding it again.

The first limit was 512 watches. 500 idle ones took a cache to 59 MiB, too near its 64, so the limit is 256.

## TLS on the app port
A connection there is one goroutine that never blocks in a write, and `tls.Conn` can only block. Two goroutines copying between TLS and a socket pair would have left that code alone, at two more descriptors and two more wake-ups a command. Instead TLS writes its records to a buffer, which the socket sends as it would plain bytes. I did not build the copying version, so there is no figure for it.

## Passwords in a browser
Basic authentication needs no login page, and works for `EventSource`, which cannot set a header. Its price is that browsers attach it to other sites' requests, so writes also pass Go's `CrossOriginProtection`. With no password that is not enough: after DNS rebinding the stranger's page has the port's own origin. Hence the check on `Host`.

## Other origins

A web app needed a proxy in front of each node. `--allow-origin` now names whole origins. It takes no wildcard, since a node with no password would then be open to every page that its user visits. Answers allow credentials, because an `EventSource` can send no header. The check of the `Host` header stays.
