# The oracle of a JSON Patch test threw on a lawful move

## How it showed

"is patched as fast-json-patch does it" failed about once in a thousand runs, with a `TypeError` inside that library.

Found by the review of `c04ea8f6`.

## Cause

The test was wrong, and not the client. The library looks at a move's destination before it removes the source, where RFC 6902 says the opposite.

## Fix

The test gives the library a `remove` and an `add` for each `move`, which is how the RFC defines it. The stories and the comparison are unchanged.

## Test

The same test, in `web/client/test/models.test.ts`.

## Cost

None.

## The attempt to break it

The new oracle was checked against RFC 6902, and compares the same results for the same stories. `models.test.ts` passed 40 runs on fresh seeds.
