# The Java client resent into a server's backlog

## How it showed

`CollapseTest.aFleetThatIsSaturatedEverywhereKeepsItsGoodput` fell to 5,885 edits a second, below its limit of 5,900, and was marked as an expected failure.

## Cause

Goodput fell with the number of resends, and nearly all of those came from one server whose gateway was over 600 ms behind. A connection then gave its requests up, although the client's other connections heard that server.
The server worked on them all the same, and their slots let in more. `7e172718` had the same loop, less often, so no single commit brought it in.

## Fix

A server whose silences have lately ended by themselves gets a whole attempt's time, which is 2 s, while other connections hear it (`ServerLink`).

These figures are of ten seeds, from the unreleased work in which the fix was first made.

| | resends in the last 12 s | edits a second in the last 4 s: mean; least |
| --- | ---: | ---: |
| `7e172718` | 3,242 | 6,712; 6,252 |
| `4ee577bd` | 4,508 | 6,554; 5,885 |
| `4ee577bd` with the fix | 194 | 6,817; 6,410 |

## Tests

That test, with its limit and seed unchanged, and `RetryPolicyTest.aServerThatHasAnsweredAfterSilencesGetsAWholeAttemptWhileOthersHearIt`.

## Cost

A single stuck connection to such a server is left after 2 s, and not after 600 ms.
