# A Java watch said that a lasting hold had ended

## How it showed

A watch that began with a read, or changed servers, told an empty `Pending` and then the hold again. Found by a reading of the client's code.

## Cause

A server does not report the end of a hold that it has not reported, so the watch cleared its holds as soon as a server accepted it.

## Fix

It clears them only if that server has reported none for 2 s. A hold that ended between two servers is shown for that much longer.

## Test

`NeverOlderTest.aWatchThatBeginsWithAReadDoesNotDenyAHoldThatLasts`.
