# The resend of a half-applied move got 200

## How it showed

An independent test of accepted losses resent moves whose decider had lost its part. While another move held the same list, about half got `200 {"status": "ok"}`.

## Cause

`CommitCoordinator.decideWithoutVotes` multicast a tentative decision without the `HoldCheck` that handles the answer "wait". The gateway took every answer that it did not know for a success.

## Fix

The decision goes through the `HoldCheck`, and the gateway shows votes, verdicts and the like as `unknown`.
The first version did that to `Answer.Reached` too, and broke `tessera verify`, whose samples have that answer.

## Test

`PartlyLostMoveTest.aResendIsSentToTheHistoriesAlthoughItsLostPartCollidesWithAHold` and `InternalAnswersTest`.

## Cost

None.
