# A version from before a restore matched a colleague's edit

## How it showed

After `restore --keep-seqs`, a call from an open form and a step of a diff overwrote a colleague's note, in both libraries. An edit that was rejected as `changed` was applied by a late copy. A client that only wrote reported an applied edit as failed.

Found by an independent test of the clients.

## Cause

An edit took the latest era of its session, and not that of its versions. Diffs and confirmations gave a session no era. `EraGuard` rejected without the group, although an early attempt names its versions otherwise than a resend.

## Fix

A client remembers which of the numbers that it has handed out were given to other edits. An edit that names one has the old era, until the user has learned what the number means now. A first confirmation shows the era that its edit named, and a diff asks for the era first. The board orders the rejection like any other.

Two designs were given up. Keeping the old era for good rejects every edit of those calls for the life of the client. Remembering each handed-out state cannot work in Java, whose operations are text.

## Test

`OtherRequestsTest`, `reused-seqs.test.ts` and `EraIdsTest.aRejectionForAnotherErasVersionIsRemembered`.

## What is left

The same number in the same text can mean either edit. So a Java program that reads the board again, and then sends a version from before, must name its era with `seenIn`. A program that only watches gets one needless rejection for each such number.
