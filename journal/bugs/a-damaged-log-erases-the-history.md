# Losing the last 200 ms of the log erased the whole history

## How it showed

Three busy servers were killed, and came back without the folder `front`, or with a flipped bit in it. The boards rightly waited. But within 25 s each server had deleted all of its sound packs, and after `accept-loss` every edit of an idle board was 410.

Found by an independent test of the log on real servers.

## Cause

Damage that may have hit any ledger marks all of them. The state of a history's ledger is the only key to its packs, and `ArchiveStream` ignored a damaged one, because it might be of a former life. The next sweep found packs that nobody claimed. The edits that were still waiting for a pack were dropped from the log too.

## Fix

- A loss at the end of the log does not damage a history's ledger. Packs may be ahead of the log after any crash, so that is nothing new to the archive.
- After any other damage, the last state is used all the same. A survey shows what the packs really have.
- A lost change may have said that some edits are wrong. So the state now says which accepted losses it has been through, and one that is behind its replica gives up only the edits after the loss. While edits are known to be wrong, the state is logged again with each checkpoint.
- If a history has passed to another ledger, as to a kept copy's, the damaged one is erased.

The first try declared all edits of a damaged history missing, and kept them as a last resort. That copied whole histories for one bad sector. It also lost them all if the first was not in a pack, since the last resort cannot pass a gap.

## Test

`DamagedLogHistoryTest`.

## What is left

If the damage takes the only record of a key, that server copies the history from its peers. So it does for the edits of its last ten seconds that were in no pack, if the damage lies among them.

If no peer has them either, they are lost, as two expected failures in `DamagedLogHistoryTest` show. Edits whose only copy is destroyed cannot be saved. For the key, three designs were considered, and none has been built:

| Design | Obstacle |
| --- | --- |
| A second record in another ledger. | Freeing a segment moves all its live records into one batch, so the two would soon be neighbours again. |
| A key that contains its group's number. | Packs of an erased former life have that number too. The state also says which stored edits are wrong, so the history could serve only as a last resort. |
| The state in a pack too. | That would work. But packs are read on another thread after the start, by when the replica has opened a blank history. It would have to go through the list of found histories, as a log's image does. |
