# A library member that sent again what was given up stayed stuck long after a cut

## How it showed

Three processes had eight groups, with 3 MB outstanding in each, and one was cut off for 5 s. The program sent its messages again from `onGivenUp`, as the library allows.
After the heal, delivery took from 29 s to over a minute, with up to 72,000 calls of `onGivenUp`. Nothing was lost.

Found by a tester of the clients, on real processes.

## Cause

A replica that delivers nothing while memory is tight abandons its own messages. Those that were sent again kept memory tight, and were abandoned in the very next step, usually before they had left.

## Fix

Until its next delivery, such a replica waits 1.5 s before it abandons messages again, and then twice as long each time, up to 24 s.
So that it does not take the others' memory meanwhile, its `hasRoom()` allows only 16 KiB, as when the server's budget is spent.

## Test

`GrownGroupTest.aMemberThatSendsAgainWhatWasGivenUpIsNotToldSoInEveryTurn` and `untilItDeliversAgainSuchAMemberHasRoomForLittle`.

## Cost

A stuck replica keeps what it was sent during the pause: 16 KiB and one message, unless the program ignores `hasRoom()`.
