# Putting the folder `front` back recovered nothing

## How it showed

A server that had crashed under load was started without its folder `front`, as after an incomplete copy. It recorded the damage at once. If that happened on most of a board's servers, the last confirmed edits stayed lost although the folders were then put back.

An independent reading of the log suspected it, and the test below confirmed it.

## Cause

Only bad sectors made a start keep an image of the log.

## Fix

A start that needs the front log and finds neither of its files keeps an image too. The next start replays the files if they are back, and otherwise drops the image. The front log is not held closed meanwhile, since it had nothing to protect.

## Test

`FrontDamageTest.filesThatOneStartHasLackedCanBePutBack`.

## What is left

The folder must be back by the next start. A longer wait would keep the image, and the segments in it, for good on every server whose peers have long repaired it.
