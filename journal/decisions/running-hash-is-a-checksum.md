# The running hash stays a checksum

## The problem

The built-in apps' hashes are sums of their parts' hashes, so a writer can find two states with one hash in seconds (`Forgery`). SHA-256 within those sums would not help, since the generalized birthday attack breaks any short sum. A tree of SHA-256 would, but it costs every edit, and needs an ordered switch of every board and every client.

So the hash stays, and the question is what trusts it. A difference of two hashes is a proof. Their equality must never be the reason for which data goes.

## Where two hashes are compared

[Kept copies](../../docs/recovery.md#kept-copies) and [backups](deleting-backups.md) compare states of different histories, and have rules of their own. These are the other places.

| place | what it does if the hashes are equal | why a forgery gains nothing |
| --- | --- | --- |
| `Checkpointer` | Replaces the log by a snapshot. | The snapshot is the replica's own state at that position. The peer's hash only guards against a fault, and a writer cannot make replicas differ. |
| `SafeDelivery.install` | Takes a peer's snapshot. | Its position in the order entitles it, and it comes from a trusted server. |
| `GuardedState` | Replaces a replay log by a new base. | The base is the state's own JSON, which the app must be able to restore. |
| `SerializedStateCache`, `LaggardSnapshots` | Show a state that was read earlier. | They need the same `seq` too. |
| `DirectoryMirror`, the TypeScript client | Go on with their own copy. | They have applied every edit, and release nothing by the hash. |
| `verify` | Says that replicas agree. | It compares the SHA-256 as well. |

None of them needed a change. One option was weighed for `GuardedState`: to write the restored state again, and compare the JSON. That would catch an app whose `restore` and `hash` both omit a field. It would also stop the boards of every app that lists a set in another order after a restore, so it was not built.
