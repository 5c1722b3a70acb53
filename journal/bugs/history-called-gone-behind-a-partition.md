# A server that was cut off called history gone that its peers still kept

## How it showed

One of three servers had a smaller disk, and had discarded a board's oldest history. While it was cut off, it answered 410, which is final, although the other two served those edits (P66).

Found by a tester of the clients, on real servers.

## Cause

The server that forwards a request tried every member that it could reach, and then passed on the last `gone`, even if it had not heard the others.

## Fix

History is `gone` only if every member of the roster says so. Otherwise the request is refused, and can be repeated (`RequestForwarder`).

## Test

`RestoreTest.historyIsNotCalledGoneWhileAMemberThatMayKeepItIsSilent`.

## Cost

While a member is down, a request for history that the others no longer keep gets 503 instead of 410, until that member is back or replaced. A client that searches there for an expired edit waits as long.

## The attempt to break it

About 6,700 requests for history amid deletions, wipes and cuts on real servers got no wrong page, no false 410 and no hang. The tester saw, by reading, that the 410 for a jump of `seq` had become a 503 too while a member was down.
That answer is the same on every member, and is final again (`SurvivorsTailTest.theJumpInTheHistoryIsToldAlthoughAMemberIsDown`).
