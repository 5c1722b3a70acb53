# The reproductions of earlier bugs, again

Testers who wrote none of the code have left 205 scripts, which are not part of the project. Each shows one bug on real servers. We ran all of them once on `80fca163`, six at a time, while the 32 cores had a load of 130 to 240.

**191 passed, and none found a new loss or wrong answer.** The other 14 ended as follows. A second reader compared the changed copies with their originals.

| Scripts | What happened | Outcome |
| --- | --- | --- |
| 9 | Their set-up relies on something that has changed on purpose. | They passed in copies that are as strict. Three purge instead of deleting, and two give `restore --replace`. The others remove `unlisted-servers`, send `at` after a loss, accept a page of one file, and have a larger share for a history with bases. |
| 1 | `init` on wiped seeds that are cut off founds a second cluster. | That is [an assumption](../../docs/promises.md#operators). It passed with `--pin-file`, which is a weaker test. |
| 1 | It expects a written-off board to be 404, and its partner to be erased within 60 s. | A purge ended within 420 s, which is a weaker test. [The wait of six minutes](../bugs/outcome-is-deleted-with-its-decider.md) is deliberate. |
| 1 | The history outgrew a disk quota. | It failed on `e0e791ac` too, and passed on `866714a6`, which has the fix. |
| 1 | One user's costly edits held up another's for 13 s. | See below. |
| 1 | In the set-up of a slow uplink, a single POST without retries did not get 200. | The script does not print the answer, so we do not know why. A copy that would have printed it passed, and so did the original on `e0e791ac`. |

A script that deletes a board can now pass without erasing anything, so 13 more were repeated with a purge. All passed.
On `e0e791ac`, which parks every leaver's history, we repeated 45 scripts on the history, drains, readiness and failover. All passed but the quota's.

## One user's large edits filled the queue to a peer

The script floods one board through one server, first with long strings and then with long arrays, and times another user's edits through that server. The waits were these, in seconds. The script gives no verdict if the first is over 4 s.

| Build | Load of the machine | Strings | Arrays |
| --- | --- | --- | --- |
| `80fca163` | 240 | 3.9 | 13.4 |
| `80fca163`, under a profiler | 230 | | 20.3 |
| `e0e791ac` | 20 | 9.8 | 1.1 |
| `866714a6` | 50 | 14.4 | 2.6 |
| `866714a6` with the reserve | 130 | 1.5 | 4.3 |

These are two faults. On a starved machine, parsing one array stops a lane for long enough to change views. Three quarters of that is hashing, which the server that takes the edit does three times. It stays a known issue.

The strings were the surprise, since they are the script's yardstick and were slow only on a quiet machine. The flooded server sheds its tokens, and so forwards everything. The large edits then keep its 4 MiB for a peer full, and small ones were refused with "too much is queued". Two shorter runs that printed the refusals showed that on `80fca163` and `866714a6`, with waits of 3 s.
Edits of up to 4 KiB may now use another MiB (`RpcStreamsTest`). A third such run then had no such refusal. The machine was busy again by then, so we have not shown that the waits of 10 s and more are gone.
