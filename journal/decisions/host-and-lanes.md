# One host for a server's lanes

**Decision:** `Lane` has what an edit needs. `Host` has what a server does once, and runs on the first lane's thread.

## The problem

`Node` was called a server, but was built for each lane. So every lane had handlers for commands, creations, backups and rescues, and a rebalancer that followed the directory, although only the first lane can keep the whole directory. A plain edit passed a lambda in a constructor, and was multicast by the memory account through the participant of multi-board commits.

## The options

| question | chosen | rejected |
| --- | --- | --- |
| Where does the host run? | On lane 0. Other lanes reach it by the mail that they already use. | A thread of its own. It needs the mirror, the router and the directory's replica, which would all have to be shared or copied. |
| What is the host's? | Commands, creations, backups' lists, rescues, balancing, and the searches for rival clusters. | `DirectoryRecovery` and the surveys too, as a review proposed. Each lane offers and reports its own replicas, so those stay. |
| How is `Application` divided? | It inherits four interfaces of optional methods, and declares ten itself. | Interfaces that a program implements on request. Any program that overrides one of those methods would no longer compile. |

`Board` gave its queries, its room on other servers and its closing to three classes. It still has both the edits and the deliveries, which share nearly all its fields.

## The evidence

Building the host once changes the order of timers, so it was tested by 1,739 scenarios and 156 random seeds. The other changes left the digest of 36 seeds as it was, and so did sharing one `Backoff` and one `TokenBucket`. No speed was measured: an edit makes the same calls as before.

The classes that are named limiters and pacers looked like eleven copies of one idea. Only three were token buckets. The others ration memory, connections or a turn's time, and stay apart.
