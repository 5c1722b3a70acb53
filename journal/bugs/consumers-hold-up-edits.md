# Waiting consumers, large cursors and long lists of rights held up edits

## How it showed

Independent tests of the design and of the limits found four cases. With 5,000 idle boards, 200 waiting consumers raised the median edit from 5 to 62 ms, one token that named 500 boards stopped edits for 90% of the time, and 1,000 quotas left the boards without a majority. Forty requests with cursors of 125,000 boards made edits wait 3 to 8 s.

## Cause

All of this work ran in single turns of a lane, or on the event loop.

| work | fix |
| --- | --- |
| Each waiting request got all its heads after every survey, and compared them. | A row notes the survey in which it last changed, and the keeper omits heads that are all as before (`HeadTable.follow`). |
| Every name was matched against every right. | Rights are indexed by what precedes their star (`GlobIndex`). |
| Every quota was matched against every board. | Only the names with its prefix are visited. |
| A cursor was unpacked on the event loop, and charged for its packed size. | Its count of boards is read first. A large one claims its memory from the first half of the requests' budget, and is read by a worker. |
| A cursor was compared with the heads in one turn. | That is done in slices. |

Our first try read a large cursor on the worker and charged it afterwards. The server then unpacked 387 cursors that it had no room for, and their garbage made it stand still.

Rights and quotas that begin with a star are still tried against every name. Copying and decoding the heads or the cursor of 125,000 boards still takes one turn each.

## Test

`FeedPaceTest.consumersThatWaitAreNotSentTheSameHeadsAgainAndStillHearOfNews` and `BoardSelectionTest`. The times of the cursors, rights and quotas were checked only with the finders' scripts, since no test may assert a real time.
