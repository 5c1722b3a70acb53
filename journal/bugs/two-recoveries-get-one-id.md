# Two recoveries of the directory got one cluster id

## How it showed

An independent test of losses and adoptions found it on real servers. A mistaken recovery was undone by adopting its survivor, while other servers of that side were away. The directory was later recovered again from the same process.
When the absent servers returned, nobody was fenced. Their abandoned replicas replaced the working board, and confirmed edits were in no kept copy.

## Cause

The id's only entropy was the survivor's incarnation. An adoption needs no restart, so it brought the same process back to the same ancestor.

## Fix

The id now also depends on the `seq` of the copy that the directory goes on from. An adoption raises that, while two overlapping commands still agree on it.
A copy that had caught up only in part could have the same `seq` again, so a process also refuses to begin an id that it has left.

## Test

`AdoptionTest.aSurvivorThatWasAdoptedBackGivesItsNextRecoveryAnotherId`.

## Cost

After that refusal, the survivor must be restarted.
