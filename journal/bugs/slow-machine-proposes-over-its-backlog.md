# A machine that could not read its datagrams proposed views of its own

## How it showed

`CollapseTest.aMachineThatCannotReadAllItsDatagramsRejoinsBeforeItsCodeIsWarm` wants fewer than 50 waiting edits 15 s after the power has returned. It failed now and then, as unrelated changes shifted its draws, with 61 to 639. The CI and the developers' own runs found it.

## Cause

We printed the slow machine's work in each second. It has about 10 s, and its socket holds over 3 s of datagrams for most of them.

A slow server lets a sound candidate propose first, but waited only a second for that. The sound one's proposal was still in the socket by then. So the slow machine proposed about twenty views, at 60 to 80 ms each, and none was installed. That delayed the real ones by one or two seconds, to just about the test's limit.

## Fix

A server that is both slow and fully busy waits 5 s for each sound candidate (`ElectionPolicy`).

Clients' handshakes take another 3 s of that machine's time. [Letting few sessions dial a failed server](../experiments/patches/few-dials-to-a-failed-server.diff) did not help reliably, since most of those connections were begun during the outage, so it was not kept.

## Test

That test, unchanged. On its seed, 7, the waiting edits fell from 290 to 4, on seed 4 from 53 to 3, and seed 1 has none either way. Seed 6 ends with 82, so the limit is still near what that machine can do.

## Cost

If a better candidate wants a view but cannot propose one, and the next is slow and fully busy, the group waits 5 s for that candidate instead of one.
