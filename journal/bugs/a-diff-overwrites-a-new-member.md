# A step of a diff overwrote a member that a colleague had added

## How it showed

A diff that added `/cards/k7` replaced a card which a colleague had meanwhile written under that name, although colleagues' changes are promised to survive.

Found by a review of the known issues.

## Cause

JSON Patch cannot test that a member is absent.

## Fix

Such an `add` has `"ifAbsent": true`, which a board obeys from format 14 on, and which other readers of patches ignore, as RFC 6902 demands. A test of the whole object would instead have failed on any other change in it.

## Test

`DocumentDiffTest.aNewMemberReplacesNoColleaguesOfThatName`.
