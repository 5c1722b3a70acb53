# A leftover restart revived a server that had to stay dead

**Decision:** When the simulator ends its faults, it cancels their pending steps again after the last graceful shutdown has finished. **Commit:** sim: cancel the restart of a server that exits after the faults have ended. **Status:** still holds.

At f9857a1, seed 3078447 failed with "a server that stays dead is replaced: B is still in the directory".

The first guesses were two recent changes to the system: callers no longer monitor whole rosters (c2daf80), and eviction is decided only once (f738eca).
Both guesses were wrong. The trace shows that the system replaced B in time, and that B did not stay dead:

| Time (s) | Event |
|---|---|
| 35.17 | B gets SIGTERM. |
| 35.26 | `FaultContext.close` cancels the pending steps of all faults, and waits for B to exit. |
| 36.14 | B exits. Its fault schedules a restart 22 s later, which the earlier cancellation does not cover. `close` starts B. |
| 37.34 | `PermanentFailureCheck` kills B, and waits for 25 s. |
| 53.66 | The directory installs the roster [A, C, D], so B has been replaced. |
| 58.13 | The leftover restart starts B. |
| 59.68 | The directory takes back B, which is healthy and the only server of its zone. |
| 62.34 | The check finds B in the directory. |

`close` now cancels pending steps a second time, after the exits. No rule, limit, workload or seed has changed. The checks that follow become stricter,
because a server that they kill can no longer come back to help. Excusing a running server in the check was rejected, because the check would then have tested nothing in such a run.

With this change on f9857a1, the seed's trace is identical up to 58.13 s, B stays dead, and the seed passes. `TerminationsTest` fails without the change.

An independent reading found the change sound. It acts only after the faults have ended, every server is still brought back, and no check or limit changed.

A reviewer who did not write the change found it as strict as before: it acts only after the faults have ended and `awaitExits` has checked every exit, the `heal` that follows starts each server whose restart it cancels, and `TerminationsTest` failed without the line and passed with it.
