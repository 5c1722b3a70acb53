# The Java client logged a token that ended in a newline

## How it showed

With a token that was read from a file, edits worked, `history` failed, and the log had the whole token 82 times.

Found by an independent test of the clients, on real servers.

## Cause

The JDK refuses such a header with a message that quotes it, and the client logged that.

## Fix

`Transport.currentToken` strips the token, and refuses other bad characters without quoting it.

## Cost

None.

## Test

`TransportTest.aTokenFromAFileIsStrippedAndABrokenOneIsNotQuoted`.
