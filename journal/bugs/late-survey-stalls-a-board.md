# `status` called a working board stalled

## How it showed

The torture's experiment CUT_OFF failed on a machine with a load of over 130, as it had twice before without being traced. The asked server was cut off from two of a board's three members, and its status listed the board as `no_majority`.

## Cause

The run's record shows that the third member had answered the first survey, without reporting any trouble, and that the board was said to wait for that member too. So it had missed the second survey.
A board counted as stalled if the second survey found no working replica, even if that was only because nobody answered it in time.

## Fix

`SurveyAnalysis` lists no such trouble if a member's last word was that it has none. `accept-loss` already refused such a board, and is unchanged.

## Test

`LateSurveyTest`.

## Cost

A board that stalls between the two surveys is listed only by the next `status`.
