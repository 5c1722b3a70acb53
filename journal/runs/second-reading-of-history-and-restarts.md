# A second reading of replaced tests, and joint restarts on real servers

**Real servers lost no edit and gave no wrong answer. Three tests had been weakened, and their earlier forms are back as expected failures.** The reader wrote none of the code, and tested `82ae4689` on three cores of an overloaded machine.

## The replaced tests

| Test | As strict as before? | Outcome |
| --- | --- | --- |
| `HistoryCopyTest`, a read during a copy | No. It no longer asked as the copy begins. | That form failed at the 27th and the 32nd seed of two series. `itDoesSoEvenAsTheCopyBegins` tries seeds until one fails, since any change of timing picks others. |
| `StandInTest`, the drain | No. It undrained the server before it read the history. | The earlier form still fails: the drain waits, and the history is refused. It is a [known hang](../../docs/known-issues.md#hangs) now. |
| `StandInTest`, the removal | No. The server never returned, and its erasing was called an assumption. | It is a [known loss](../../docs/known-issues.md#lost-history-and-audit-records) again. Only keeping the bytes would not do, since nothing could read them or let them expire. |
| `AllClearTest` | No. It waited for the directory before the restart. | Both timings run, and pass. |
| `HistoryWithoutMajorityTest` | No. The two no longer restarted together, and half of the edits sufficed. | Both timings run, and every edit of the snapshot is required. They pass. |
| `InheritedProofTest` | Yes, for the new rule. | `RestartTogetherTest` covers servers that reach the directory. |
| `RivalEdits` | No, but the excuse is narrow. | It stays, since no history can outlive all its holders. The first 333 rival seeds also pass without it. It excuses a whole board for the rest of a run. |
| `LogModelTest` | Yes, for ledgers that were never listed. | A listed one gets the excuse that it had already when the model asked for the evacuation. The log must still report the damage. This was judged by reading. |

## Real servers

Clients appended numbers to lists, and recorded every edit, default read and page of history. Each was compared with the final lists.

| Case | Result |
| --- | --- |
| Two of three servers are killed and started together, twice, beside a dead third. | They confirm edits 15 s after they begin to listen. |
| One of two has an old disk, and the other has missed edits. The boot mark is untouched, removed, or restored from the same copy. | Nothing is confirmed in 20 s, also after a second restart with the restored mark. All edits are there once the third returns. |
| One of them goes back to a former folder, whose own mark is intact. | The same. |
| Both have current disks, but their marks are removed. | They wait for the third. |
| Two of three are declared lost, and start in reach of the survivor. | They refuse all 1,017 edits. |
| Two of a board's servers are declared lost, and start cut off from the directory. | They confirm none of 437 edits. |
| One server has logged 10 edits that never became safe, and two others have 269 that the boards gave up. All return, and become kept copies. | No history shows an edit that its board lacks. The histories had no gap, so nothing was lent. |
| Stand-ins without any history are the sole survivors of four boards, which give up 562 edits. The former members then return. | The first server to return gives back all but the last edit of its copies. The rest is 410 until the other two return, and is whole 30 s later. No page shows a wrong edit. |

## What was left out

- `./tessera torture --only 'lost servers return' --only 'zone flaps'` was starved beside these runs. It was stopped in its first episode after 20 minutes, without a verdict.
- In a first attempt at the last case, four boards had not admitted their stand-ins 28 s after a failure, with `--stand-in-after 8`. Two of the candidates had just logged that they take on no work. That run proved nothing about lending, and the delay was not traced.
- The copies that lent edits had none that never became safe, so only `HistoryWithoutMajorityTest` has tried that guard.
- Lost members of the directory were not started out of its successor's reach. They are [known to confirm edits](../decisions/restart-together.md#the-directory-itself) then.
