# A state is proven by a SHA-256 that is computed when asked

## The problem

The running hash of a `json` object or a berth plan is a sum, and [two objects with one hash](../bugs/json-array-collisions.md#what-is-left) are found in seconds. `verify` compared only the hashes that replicas keep, so it also missed a flipped bit, and any part of a state that a user's app leaves out of its hash.

## Which hash

| option | verdict |
| --- | --- |
| SHA-256 for the parts of the running hash, and a product of matrices to combine them | Among 10,000 items an edit took 14.5 µs instead of 6.5 µs, before the SHA-256. Every client that computes the hash would break. |
| The SHA-256 of what `toJson` writes | A user's app may write members in the order of their insertion, which a restart changes. A client has usually parsed the bytes away. |
| The SHA-256 of RFC 8785's form | It rounds numbers to doubles, so two `long`s beyond 2^53 could have one digest. |
| The same, but a number keeps its digits | Chosen. JavaScript reproduced it for a document of 8,000 random doubles, and `jq -cjS` for berth plans and documents of plain text. |

The digest is a function of the JSON in an answer, so the gateway computes it, and neither the protocol nor the wire has changed. It has a thread of its own, because an event loop serves other boards' clients too.

A first version of the canonical writer kept Jackson's limit of 50,000 characters for a name, which a `json` edit can exceed, and its exception would have ended the server. The digest is now defined for any bytes.

## Comparing replicas at one `seq`

| option | verdict |
| --- | --- |
| Read each replica, and roll the earlier states forward in the command | It moves every state over the network, and needs the jars of users' apps. |
| Multicast a marker, at which every replica takes its digest | It is exact, but `verify` would write to every board's log, need a majority, and add a kind of message to the disk format. |
| Ask all replicas for a `seq` that is just ahead | Chosen. A miss costs no serialization, and the lead then grows fourfold. A board that has never been asked pays a null check for each message. |

The first version sampled 16 boards at once, whatever their size, which would have overrun the queue of digests on a few large boards. `/v1/replicas` now gives sizes, and large boards go one at a time.

## Backups

The file already ended with the SHA-256 of all its bytes, so a changed file was refused. But that checksum is computed by reading the draft back, and nothing except the running hash stood behind it. Each record now ends with a digest that is computed in memory, and which earlier releases do not read.

The digest of the state at the cut is not stored, only that of the copy and of the edits after it. It would need the app at the time of the backup, and a backup would stop being restorable if a later release, or a careless app, wrote the same state differently. `verify --backup --json` computes it instead.
No digest inside a file can stop someone who rewrites the whole file, and the manual says so.

## Measurements

Three servers ran on one machine with 32 cores and a load average of about 40, so the figures are rough.

| | without | with the digest |
| --- | --- | --- |
| A read of 332 bytes | 7 to 16 ms | 10 to 15 ms |
| A read of a cached `json` document of 15.6 MB | 27 to 57 ms | 211 to 290 ms |
| A read of a cached berth plan of 16.4 MB | 42 to 53 ms | 199 to 307 ms |
| The slowest edit of another board, during 12 reads of that document while it was being edited | 381 ms | 250 ms |

The delay of the other board comes from serializing the state, as for any read. Five runs of `verify` on those boards, under edits, each took about 4 s and compared every replica. The slowest edit of the other board then took 139 to 469 ms, against 44 ms with no reads.
