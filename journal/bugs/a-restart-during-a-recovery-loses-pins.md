# A restart during a recovery of the directory lost a board's pins

## How it showed

The directory had lost a board's entry. Each of the board's servers learned of the recovery, was cut off before it had offered the entry back, and restarted. The board was then listed without its pins.

Found by a review of the assumptions, which excused any loss of pins with the directory.

## Cause

The entries to offer were kept only in memory, while the recovered directory replaced the former mirror on the disk within 100 ms. After a restart only the replicas could be offered, and they do not know their settings. The names of purged boards went the same way.

## Fix

The former mirror stays on the disk until the directory has judged all that it has to offer. A restart then begins the offers again.

## Test

`DirectoryLossTest.aPinOutlastsRestartsOfAllServersThatHaveYetToOfferIt`.
