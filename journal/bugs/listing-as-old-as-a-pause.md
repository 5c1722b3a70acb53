# A listing was as old as a keeper's pause

## How it showed

An independent check of clients' records saw two listings that lacked an edit of over 6 s before, and could not repeat it.

## Cause

A listing shared the survey that was under way, however long ago that had begun.

## Fix

It shares only a survey that began less than 3.5 s ago.

## Test

`ListingAndSearchTest.aListingDoesNotShareASurveyThatAPauseHasMadeOld`.
