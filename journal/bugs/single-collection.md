# A test relied on one call of `System.gc()`

## How it showed

`TokensTest` failed about once in 22 runs, finding that an old token was still in memory.

Found by the review of `c04ea8f6`.

## Cause

The test was at fault. Java 17 ignores `System.gc()` while another thread is in a JNI critical section, as when a test beside it inflates a jar.

## Fix

The test asks again until the token is collected. A token that the cache still holds is never collected, so it is as strict.

## Test

`TokensTest`.

## Cost

None.
