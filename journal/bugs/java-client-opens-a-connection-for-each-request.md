# A Java session opened thousands of connections

## How it showed

An independent test made 3,000 calls of `history` at once, and counted 2,352 connections.

## Cause

HTTP/1.1 takes a connection for each open request, and nothing bounded those.

## Fix

A session has at most 32 HTTP requests open, and the others wait (`HttpSlots`).

## Test

`RetryPolicyTest.aSessionStaysWithinItsConnectionsWhileItReadsManyHistories`.

## Cost

One session creates at most 32 boards at a time.
