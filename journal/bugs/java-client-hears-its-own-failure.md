# The Java client took a failed HTTP request for a sign of life

## How it showed

An independent tester found it by reading. While HTTP requests kept failing, an edit stayed on a silent server.

## Cause

The answer that the client makes up for a failed request went the way of a server's message.

## Fix

That answer does not count as hearing from the server.

## Test

`EditQueueTest.failedHttpRequestsDoNotKeepAnEditOnASilentServer`.

## Cost

None.
