# Some corruption of a replica's memory was never noticed

## How it showed

A replica whose state was corrupted in memory showed that state to readers until the board was next edited. Corrupt holds or remembered outcomes were not noticed at
all. It needs a flipped bit, or a bug in an application.

Who found it was not recorded: it was already a known limit at `c04ea8f6`.

## Cause

Hashes travelled only with acknowledgements, so an idle board compared none, and sometimes not even that of its last edit. The hash covered a board's state and `seq`, and nothing else.

## Fix

- A replica remembers the hash that each delivery leaves, and does not show a state that has changed in any other way (`BoardContent.isCorrupt`). It is then rebuilt.
- A state that is serialized for a reader or a watcher is restored from that JSON, and must have the same hash. That finds a flipped bit, which a hash that is kept by sums misses.
- The replies in a default read's round carry the hash, so a wrong last edit is found before the read is answered. An idle board still sends nothing.
- The hash that replicas compare, and that guards checkpoints and snapshots, now includes running sums over holds, open decisions, settled marks and outcomes. Clients see the same hash as before.
  The texts of rejections are left out: if a later release reworded one, replicas with checkpoints at three positions would have three hashes, and no majority.
- A snapshot so corrupt that it cannot be parsed fails its check. It used to throw, which stopped the server that had received it.

## Test

`CorruptReplicaReadTest`, `HashComparisonUnderLoadTest.aWrongStateIsFoundOnABoardThatIsOnlyRead`, `ForgettingTest.replicasThatRememberDifferentOutcomesHaveDifferentHashes`, and the tests of the digest in `BoardTest`.

## Cost

A few hashes of some bytes for each edit, and one of its operations at each step of a hold. Restoring up to 1 MiB of shown states a second. About ten bytes in a read's reply.
Checking a snapshot now reads its outcomes too. The hash in a checkpoint has a new meaning in disk format 9.

## The attempt to break it

Any difference in these tables now stops a replica, so 60,000 random logs were run through the real state machines of formats 6, 7, 8 and 9, upgraded in every order, on five replicas that each made checkpoints and restarted at other positions.
The logs had edits, resends, holds, decisions, reminders, `Forget` and wrong clocks. They had no backups and no accepted losses. No log without format 6 gave two hashes, and none gave three. A few with format 6 [gave two](logical-clocks-differ-after-format-6.md).

A lawful state that did not restore to its own hash would now stop every replica at a read. None was found among 226,000 states of both built-in apps, with odd numbers, escapes, surrogates, broken UTF-8, the greatest depth and renewed versions.
A user's app cannot trip the check, because `GuardedState` undoes any change that is not an applied edit. That rests on reading.

`DeferredDeliveryTest` and `tamperWithDirectory` now corrupt a state so that the replica cannot notice by itself. Their assertions are unchanged, and without that they would no longer reach the comparison that they test.

## What is left

This fix did not check a state of over 256 KiB, a user's app's, or a remembered outcome. [A later one](flipped-bits-behind-the-hash.md) does most of that, and says what is left.
