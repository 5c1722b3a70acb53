# One exception from the supplier of tokens killed a Java session

## How it showed

The supplier threw once, at a renewal. 2,998 edits never got an outcome, not even from `close()`.

Found by the review of `c04ea8f6`.

## Cause

The exception passed through the loop that starts queued edits, and left its flag set for good. The timer of a link and the scheduler of retries had the same
weakness.

## Fix

`ServerLink` catches the exception. A renewal is tried again later, and a request over HTTP is refused and retried. Both loops clear their flags in any case.

## Test

The last two tests of `RenewalTest`.

## Cost

None.

## The attempt to break it

Six sessions ran for 200 s against failing servers, with a supplier that threw at one call in ten. Every edit had its outcome.
