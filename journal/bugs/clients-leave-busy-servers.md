# Clients left servers that were only busy, and spread one board's surge over the fleet

## How it showed

`CollapseTest.aFleetThatIsSaturatedEverywhereKeepsItsGoodput` wants a p99 of under 2,500 ms on quiet boards, 12 to 16 s into a surge. It passed at `8cc89249`, and failed with 2,660 ms once format 14 had changed the simulator's draws. The CI found it.

The quiet boards' median had also risen on each of four seeds, which looked like a slowdown. It was chance. These are seeds 1, 2, 3, 7 and 11 to 22:

| | p50 of quiet boards: mean, and standard deviation | their p99: mean, and range | seeds over 2,500 ms |
| --- | --- | --- | --- |
| `8cc89249` | 158 ms, 96 | 3,178 ms, 577 to 5,041 | 11 of 16 |
| `575f759e` | 180 ms, 82 | 2,897 ms, 1,154 to 4,973 | 10 of 16 |

On the twelve new seeds, each version had the higher median on six. So both had the bug, and the release had passed by its seed.

## Cause

We printed each server's work by thread, and the reason for each resend. The busiest board's three members write 30,000 events a second to its watchers, so their pongs came over 200 ms late.
The client took that for [a sick server](../decisions/work-around-a-sick-server.md), and shunned all three for 10 s. Its check that the other servers are prompt did not help: they were, and one session of ninety was enough to decide.

A shun resent every open edit, 3,200 of them in 4 s. It also sent the board's edits and watches to servers that do not hold it. Those then forwarded 3,000 edits a second, and wrote 5,000 to 7,000 events a second each, where they had written about 1,000.
They served the quiet boards too. Meanwhile the three members' gateways did nothing.

Servers already knew better: one that is saturated [sheds nothing unless the others have time](../decisions/no-collapse.md). The clients' rule worked against that one.

## Fix

An edit's answer has `"busy": true` while its server is saturated and the others have no time for its work. For a second after such an answer, neither library shuns that server for a late pong. `"slow": true`, silence and refusals work as before.

| option | verdict |
| --- | --- |
| Never shun for a late pong. | It gave the same traces as the fix on three seeds. But only the client can see a fault of its own path to a server. |
| Shun only a minority of a roster. | Not built. The first shun still moves a third of the watchers to members that are full, and nothing moves them back. |
| Say it in the pong. | Not built. The pong that matters is the one that has not come. |

## Test

The test is back with its seed and limits, and `SaturatedFleetTest` applies them to seeds 1, 2 and 3. `LateServerTest.oneThatSaysItIsBusyIsLeftOnlyOnceItHasStoppedSayingSo` and `late-servers.test.ts` check the libraries.

| seed | 7 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| p50 and p99 of quiet boards before, ms | 139, 2,660 | 386, 4,973 | 154, 2,351 | 137, 2,276 |
| after | 37, 274 | 46, 296 | 46, 333 | 42, 395 |

Seven seeds that were not used before (31, 41 to 43, and 51 to 53) have a p99 of 292 to 483 ms, at later commits.

## Cost

- The excess now waits on the board that causes it. The busiest board's p99 in that scene rose from about 5 s to about 9 s, while its median fell from over 1 s to under 0.5 s. Goodput is the same.
- A saturated server whose link fails is left up to a second later, unless it notices the fault itself, or falls silent.
- An answer of a saturated server is 12 bytes longer.
