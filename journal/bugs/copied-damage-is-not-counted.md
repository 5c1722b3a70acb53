# Damage that a full disk had copied was not counted at a restart

## How it showed

`LogModelTest.theSameHoldsForLedgersThatAreCarriedForward` failed on seeds 836, 2113, 3664, 4079 and 4525. In each, a bit had flipped in a ledger, and a full disk had [copied that ledger with its damage](idle-board-pins-a-full-disk.md).
Recovery reported the ledger as damaged every time, so no loss was silent, and the replica would not have counted as intact.

Found by a run of the log's model test on more seeds than CI takes.

## Cause

There were two.

- On seeds 836 and 3664 the segment with the flipped bit had been reclaimed. Recovery met only the `LOST_PIECE` frame, and did not count it in `log_flaws_total`. The alert `TesseraDiskDamaged` therefore stayed silent after that restart.
- On the other three the model was wrong. The lost piece was one of the records that had been written together with a checkpoint. The copy kept the checkpoint and the records before that piece, and the model demanded content that the ledger had held as a whole at some time.

## Fix

Recovery counts a copy with a lost piece as a flaw.

The log keeps the sound part of such a copy, as before. A checkpoint and the first few records after it are a prefix of the group's order, and `GroupLog` can replay any prefix. They are written atomically only so that no acknowledged entry is lost, and a damaged replica
no longer answers for what it acknowledged. To satisfy the old model, the log would have had to discard a sound checkpoint, which may be all that a sole survivor has. `Ledger.wasDamaged` now states the rule.

The model's rule for such copies was replaced. It allowed any damaged ledger to have earlier content with any later state. Now the state must be the one that went with that content, the records must be a prefix of it, and a copy of that very ledger must have met damage.

## Test

`DamagedCopyTest.aRestartCountsCopiedDamageAsAFlaw` and `aCopyKeepsTheCheckpointAndTheSoundRecordsThatWereWrittenWithIt`. `LogModelTest` always runs the five seeds, and its two tests with pieces passed seeds 0 to 24,999.

## Cost

None.

## What is left

`aCrashKeepsAPrefixAndDamageIsNeverSilent` fails on three of those seeds, 3467, 16171 and 20560, with and without this fix. On each, the simulated disk flips the same bit a second time between two recoveries, which mends it.
The later recovery then finds records that the earlier one had reported lost, and the model does not allow for that. Nothing is lost, and the test has not been changed for it.

## The attempt to break it

A tester read the change, and found no fault in it. It was not tried on real servers.
