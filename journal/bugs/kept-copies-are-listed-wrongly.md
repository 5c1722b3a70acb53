# The list of kept copies was wrong while their server was down

## How it showed

Four cases were known issues, and an independent test of backups found the fifth. While a server was down, `status` left out its frozen replicas, its copies beyond 1,000 on a lane, and all its copies if it had been removed or had failed within a second of a start.
A copy that was deleted within a second of the failure stayed listed, and no backup could be made.

## Cause

The directory's record was one report of at most 1,000 set-aside copies, sent a second late. Each registration cleared it, and a removal hid it.

## Fix

A report has as many parts as it needs, and includes frozen replicas. A registration names the lanes that have copies, whose records then stay. A deletion strikes the copy off before it answers (`CopyDeletion`).
A removed server's copies stay in `status` until they are deleted, which needs no answer from that server. They hold up no backup, since removing a server is how an operator gives it up.

## Test

`KeptCopySafetyTest` has each case.

## Cost

A frozen replica on a server that is down now holds up backups, like any kept copy. Deleting a copy waits up to 2 s for a directory that is out of reach.
