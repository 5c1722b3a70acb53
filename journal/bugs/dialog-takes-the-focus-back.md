# A closed dialog took the focus back, and browser tests failed by chance

## How it showed

After Escape had closed a dialog, the focus could jump back to the dialog's button up to a frame later, and the next key was lost. The steps of `accessibility.spec.ts` lost their key in 3 of 120 tries.

Found by a developer who read the tests for races, after [one had failed in CI](reduced-motion-is-ignored.md).

## Cause

`Dialog` ended on the event `close`, which the browser sends with its next frame, and then restored the focus.

## Fix

It also ends on `cancel`, which comes with the key. The same steps then lost no key in 300 tries.

## Test

"Escape ends a dialog at once, so that it cannot take the focus back later", in `planning.spec.ts`. It withholds `close`, and so fails every time without the fix.

## Cost

None.

## Other tests that could fail by chance

None of these had failed in CI.

| Test | The race | The change |
| --- | --- | --- |
| `sign-in.spec.ts` | A test that ended during a renewal of its token failed, because its route's request was cut off. That was reproduced. | Routes are removed before a browser context closes. |
| The same | The identity provider could close an idle connection just as a test reused it. That was not seen. | It keeps idle connections. |
| "a board is found among 20,000 by typing" | The former board shows two ships whose names end in "Aurora", so a look before the board had changed failed at once. | It first waits for the new board's name. |
| "a rejected ship slides back" | It looked for the animation once a frame, and a busy browser may draw none in those 0.54 s. | It records the animation, and demands that it finishes. |
| "after such a link, signing out still signs out" | It slept for 3 s. Without that sleep, and with a throttled processor on a starved machine, the browser hung in 2 of 31 runs. In the one that was traced, the first tab had been told twice to reload, and a new tab had opened meanwhile. The hang could not be provoked again, so its cause is not proved. | A sign-out now tells the other tabs once. The test waits for the provider's page and for the first tab, which must reload exactly once. |
| `StuckServiceTest.theTimeThatARequestWaitsForTheGatewaysThreadCountsTowardsItsTimeout` | It demanded an answer within 1.5 s, of which it needed 1 s. | It demands that 850 ms of a wait of 900 ms are taken off the timeout, where 450 ms were enough. `StarvedGatewayTest.theGatewaysOwnDeadlineCountsTheWait` covers the answer at the deadline. |
