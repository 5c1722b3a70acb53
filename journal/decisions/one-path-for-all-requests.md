# One path for all of a client's requests

Edits had failover, renewal of tokens and a tolerance for slow links. The requests that came later went over HTTP beside that path, and independent tests found that each rule was missing somewhere. `EveryMethodTest` and `every-method.test.ts` now run one table of faults against the methods.

## HTTP

| option | verdict |
| --- | --- |
| Give the HTTP loop its own list of failed servers and its own discovery | Not built. It is a second copy of the routing, and a paused server still costs a whole timeout, since a long poll looks the same. |
| Send everything over the WebSocket | Not built. Older servers lack the requests, and a browser shows no progress of a large message. |
| Route an HTTP request like any other, and let that server's WebSocket tell whether it is alive | Chosen. A paused server is left in under 3 s instead of 10 s, once and not at every call. |

The two connections may lead to different servers behind a balancer. So a silent WebSocket ends an HTTP request only if that has no progress either, and an HTTP answer says nothing about the WebSocket. A WebSocket that cannot be opened at all does not stop HTTP.

## What was shown

A `seq` cannot stand for labels or a deletion. And a `seq` from the feed comes without its era, so after a restore no replica might ever have it.

| option | verdict |
| --- | --- |
| Put a revision of the labels in every read | Not built. It changes the protocol, and older servers would ignore it. |
| Use default reads until the `seq` has risen | Not built. A quiet board could never be read in a minority again, and labels that were only read are not covered. |
| Check a replica's answer, and fall back on a default read | Chosen. A state at a later `seq` has every earlier label. At the same `seq`, other labels may be older or newer, so the majority decides. |

## Patience

Counting from the call fails a long queue at its first setback. Counting from the turn makes a queue of 1,000 edits for a board that is down take over eight hours. So an edit counts from its turn, and from its call once an edit of the same boards has run out of patience, until those boards judge another.

The first try for Java's HTTP requests counted from the grant of a slot. An existing test showed 9,951 of 10,000 refused creations still open after 32 s, because a request that backs off goes to the end of its queue. They now count from their queue's last answer.
