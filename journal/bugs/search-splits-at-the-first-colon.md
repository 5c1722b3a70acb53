# A search missed a field whose name has a colon

## How it showed

`tessera search --field edi:ref=A17` was settled and had no match.

Found by an independent test of diffs and files.

## Cause

The name ended at the first colon, in the command and in the server.

## Fix

Name, colon and value are compared as one text, as a listing does for labels. The command replaces only the first `=`.

## Test

`PlanDiffTest.aFieldWhoseNameHasAColonIsFound` and `DocumentDiffTest.aMemberWhoseNameHasAColonIsFound`.
