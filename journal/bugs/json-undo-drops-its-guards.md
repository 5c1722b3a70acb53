# A large `json` undo was sent without its guards

## How it showed

Ines moved a draft of 67 KB to another member, and Omar made a new draft in its place. His edit had not yet reached her, and her undo overwrote it.

Found by a tester who tried to break the fix for [an undo that erased a colleague's edit](json-undo-hits-another-element.md), on real servers.

## Cause

An undo's steps and guards shared 128 KiB, and the steps hold the value twice. A guard that did not fit, or was nested too deeply, silently gave way to a weaker one or to none.

## Fix

The budget and the weaker guards are gone. An undo always tests the containers on which it rests. If it then exceeds the limit of an edit, or a request's depth, it is not sent, and ends as `too_large`.
That also closes the known issue about containers of over 128 KiB.

## Test

`web/client/test/undo.test.ts`, "in a large document".

## Cost

An edit within an array of over about 256 KiB cannot be undone, nor can the removal of a member from an object of that size. No format or protocol has changed.

## The attempt to break it

Undos near 256 KiB, near the greatest depth, and in races each restored the document or left it unchanged.
