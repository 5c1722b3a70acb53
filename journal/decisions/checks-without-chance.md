# Checks that do not depend on chance

**Decision:** `./check` fixes every seed, owns its ports, and waits for events instead of sleeping. Fresh seeds run beside it.

## The problem

A whole submission was refused for two failures, neither of which showed a lost edit. An independent reading of the tests then listed a dozen more that could fail by chance.

## What changed

| Test | Fault | Change |
| --- | --- | --- |
| The tortures, and the properties of jqwik and fast-check | Their seeds came from the clock, so a real but rare failure could strike any change. | They use seed 1, which was chosen before any run, unless `TESSERA_SEEDS` says otherwise. |
| Six tests of sockets, and `ProcessCluster` | They took a port, closed it, and used it later. | `FreePorts` owns a block below the kernel's range, by listening on its first port. A network namespace would need root. |
| `StateTransferTest.aSecondSnapshotMayFollowOnTheHeelsOfTheFirst` | It failed on 142 of 1,359 seeds, because a replay holds back the last entry until that is known to be safe. | One more edit follows, and the restarted replica must still show all the earlier ones from its own disk. |
| The server's `GracefulShutdownTest` | It had to finish two signals and several requests within a notice of 4 s. | It is two tests with the same assertions. One has a notice of a minute, and the other stops the peers before the SIGTERM. |
| Tests that send SIGSTOP | The signal takes a moment to reach every thread. | They wait until all threads have stopped. |
| The server's `AcceptLossTest` | It slept for a second after each cut. | It waits until each server has logged its new partition. |
| `SetAsideTest` | It asked for ten collections, all of which the JVM may skip. | It asks until the object is gone, up to a thousand times. |
| The stage `experiments` | Under heavy load, [`status` gave a wrong answer](../bugs/late-survey-stalls-a-board.md). The stage also failed if the shell that had started `./check` in the background ended, since the kernel then resumed its paused server. | The first is fixed in the product. The stage now has a process group of its own. |
| `CollapseTest`'s goodput | It was expected to fail by 0.25%, so almost any change could make it pass, and so fail the build. | [Its cause](../bugs/resends-into-a-backlog.md) is fixed, and the mark is gone. |

`release/name` also failed on `4ee577bd`, because no specimen of an edit could be made any more. Nothing had run it since.

## What was left alone

`StalledGatewayTest` and `StuckServiceTest` sleep in order to make a stall, and a longer sleep only makes them surer. `ManyWatchersTest`, `BoardMemoryTest` and `BerthPlanTest` still limit a thread's processor time. They guard against quadratic work, and counting its operations would need counters in the product.
