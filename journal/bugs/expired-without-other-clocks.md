# A server that heard no other clock still called a new edit `expired`

## How it showed

After [weeks of wrong clocks](expired-after-wrong-clocks.md), a new edit at a time without names was `expired` if its server heard too few clocks, as a sole survivor does. Otherwise it was refused.

Found by a reviewer who tried to break [an earlier fix](expired-after-wrong-clocks.md#the-attempt-to-break-it).

## Cause

Such an edit carries no floor, and the refusal applied only to edits that have one.

## Fix

It is refused with or without a floor. An edit that is too old by its server's own clock never gets that far, since it is refused before the multicast until enough clocks are heard.

## Test

`ForgettingTest.aServerThatHearsNoOtherClockDoesNotCallANewEditExpiredEither`.

## Cost

None. The rule applies only to messages of disk format 9.
