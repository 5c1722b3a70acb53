# A sole seed's old disk gave out group numbers again

The handling of numbers that were given out twice has been [replaced](../decisions/sole-seed-skips-group-numbers.md).

## How it showed

Six servers were founded on one seed, and the directory grew to three. The seed came back on a disk from before that, while the directory's other members were cut off. It reached the remaining three servers, whose mirrors were ahead.
It made a board with them, which confirmed edits. After the heal the seed stopped with the untrue message that another server had taken its name, and half of the servers answered 404 for that board.
The next board got the same group number. Its creation succeeded, but it never worked, and `/v1/replicas` listed the other board's state under its name.

Found by a tester who tried to break [the earlier fix](old-disk-of-a-sole-member.md), on real servers.

## Cause

Only a member of the directory could tell the seed of the later roster. The seed's mirror kept the edits that the old replica had made, so a peer's mirror that was ahead looked like proof that the seed had been replaced.
A founding took any replica with its group's number for its own, and so did a watch.

## Fix

- Every answer to a hello carries the epoch of the directory's roster in its sender's mirror. A sole member whose log does not lead to that epoch sets its replica aside before the session begins (`OldDiskCheck`).
  A `seq` would not do as evidence: a sound replica is behind the mirrors while it replays its log, and an old one can overtake them.
- The seed then *disowns* its mirror. It erases it from disk, dissolves the groups that it was founding, and is not ready until it has a snapshot with a later roster, whatever that snapshot's `seq`. It then registers again, and does not stop.
- A server whose whole mirror has followed the old disk disowns it too, once it disagrees with the directory or a barrier finds the directory behind it.
- A founder whose replica of the group bears another board's name asks for a new group. A replica is not watched while the mirror lists its group under another name. Reads and edits were already checked by name.

## Test

`OldSoleSeedTest`. One of its cases restarts a sound sole seed while the directory grows, and checks that nothing is set aside.

## Cost

A hello has one more number, in its padding. A seed that has found its disk to be old makes no board until it reaches the directory.

[What is left](old-disk-of-a-sole-member.md#what-is-left) is in the earlier entry.
