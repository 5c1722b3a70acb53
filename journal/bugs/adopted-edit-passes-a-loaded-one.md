# An adopted edit passed an earlier one of the same tab

## How it showed

On plain HTTP and during an outage, a new tab loaded the first edit of a busy tab, which then made a second edit and was closed. The board got the second before the first.

Found by an independent test of the clients' fixes, on real servers.

## Cause

The edits that a client loads at its start and those that it adopts later have [two outboxes](../decisions/edits-in-shared-tabs.md), and nothing ordered them. An edit of any other board began the adoption.

## Fix

An adopted edit waits for the loaded edits of its boards.

## Cost

None.

## Test

`tabs.test.ts`: "an edit that a tab adopts goes after those that it has loaded".
