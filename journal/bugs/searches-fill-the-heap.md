# A few searches ended a server

## How it showed

Eight searches over 100 documents of 1.5 MB, or 250 over 40 plain plans, ended a server with 1 GiB. One answer had 225 MB.

Found by independent tests of the connectors and at the limits.

## Cause

Matches were limited by count alone. A round asked 32 boards for 201 each, kept them all, and kept the round before too. Even the survey serialised each matching object. In a document, each match also repeated its whole path.

## Fix

A match is written only when it is taken, and an answer takes none beyond 4 MiB. A round asks as many boards as have 8 MiB by the survey's own figures, after it has claimed that much from the room for copies, and waits for room until its deadline. It keeps only what it will answer with, and the ids of the round before. Long paths are replaced by digests, and a lane has at most 256 searches open.

Refusing at once without room was rejected, since 250 searches for one ship are permitted and would then have been refused.

## Test

`GreedyReadersTest.searchesWhoseMatchesAreWholeDocuments` and `DocumentDiffTest.matchesBelowALongNameHaveShortAndDistinctNames`.

## Cost

An answer can be `truncated` with fewer than 200 matches. Large boards are asked one after the other.
