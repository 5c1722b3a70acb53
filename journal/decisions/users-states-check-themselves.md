# A user's state checks itself, and what no check can see

## The problem

A user's state could be checked for [flipped bits](../bugs/flipped-bits-behind-the-hash.md) only by a restore, and so only up to 256 KiB and 1 MiB a second. `FlippedBitTest.aUsersLargeStateIsRebuiltBeforeItIsShown` was expected to fail.

## Options

| option | verdict |
| --- | --- |
| Restore every state that is shown. | It needs a second state on the heap, and a restore of the largest `json` document holds the protocol thread for 0.15 s. |
| Make the check a required method of `State`. | A board runs for ever on the jar that it was made with, so the old jars would have none anyway. |
| Treat a failed check as corruption, as for the built-in apps. | A wrong check fails on all replicas at once, and would take the board down. |
| Let the state implement `SelfCheckingState`, and rebuild it from its replay log if it fails. | Chosen. It does no harm to a sound state. |

The first draft tested the rebuild on a second state before it replaced the first, and showed the flipped state if that test failed. Now it rebuilds in place. If the log is damaged too, the state counts as lost, and the replica is outvoted.
A check that is always false would have cost a rebuild for every read. If the rebuilt state fails too, the server therefore logs an error and stops asking that state.

The kit passes `return true`, since it only asks sound states. At first it also flipped a bit in an integer field of a restored copy, by reflection, and required the check to fail if the JSON had changed.
That was removed: a flipped cursor in the berth plan's own arena made `toJson` loop until the test ran out of memory, and any user's app could have met the same.

## What is assumed

Servers' memory does not change by itself, or has error correction. The checks make a violation less harmful, but three cases remain.

- **An app without the method.** The server sees only `toJson` and `hash`. After a flip it gets a different JSON with the same hash, and only the app's code can say that the two do not belong together. The one way to ask every app is `restore`, which is the first option above.
- **A flip after the last check.** Whatever code checks an answer, the answer stays in memory for a while afterwards. A further check only moves that moment.
- **An edit that is judged between a flip and the next check.** Closing this takes a pass over the state for each edit, and the second case would still remain.

## The bound on the harm

`FlippedBitTest` flips a bit in a large state without the method. Readers of that one replica see it, and the test asserts that. It reaches neither a snapshot nor a tested backup, since those hold the replay log or JSON that has been restored to its hash.
It cannot become the base of a new replay log, and the attempt mends the state. It changes the replica's SHA-256 even while the sound JSON is cached, and `Sha256Test` shows that `verify` reports such a replica.
An edit with a different outcome changes the digest that replicas compare, so that replica is outvoted, although its client may have had the answer.
