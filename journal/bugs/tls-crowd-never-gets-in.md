# A crowd that reconnected over TLS never got in

## How it showed

A thousand clients connected in 38 s when they were paced. After a restart of their server, 289 got back, and then none for three minutes. Even `/healthz` was silent.

## Cause

The queue of handshakes was bounded by memory, and served the oldest first. Once its wait passed the clients' timeout of 10 s, every signature was made for a client that had left, and the retries kept the queue full.

## Fix

`HandshakeQueue` serves the newest handshake first, skips closed connections, and closes one that has waited 5 s. The later steps of a handshake go before all first steps, or a signature that has been paid for could be lost in the crowd.
The same thousand clients now all get back.

A bound on the wait alone would have saved the signatures too. But every connection, a health probe included, would then have waited for the whole bound. That was not built.

## Tests

`HandshakeQueueTest`.

## Lesson

A queue whose callers time out needs a bound in time.
