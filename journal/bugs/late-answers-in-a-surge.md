What this entry leaves open is now [a stated assumption](../decisions/assumptions.md), and a passing test has replaced its expected failure.

# Requests were answered up to half a second late during a surge

## How it showed

The torture with seed 1799232700917 broke ANSWER_TIME (P50) 47 times in 1.7 million answers, on a quiet machine of 32 cores. The printed cases were edits with short timeouts, sent while a surge confined three servers to one processor.

Found by the timed torture.

## Cause

The deadlines start in time, but the gateway's thread did not run to act on them. We logged each gap between its ticks, with the kernel's `schedstat`. In gaps of 0.4 to 1.6 s it ran for at most 54 ms, and otherwise waited for the processor or for the collector. Two of the launcher's choices made those waits long.

- **Huge pages.** On that virtual machine the first touch of a huge page took up to 34 ms, and that of a small one at most 0.7 ms. A heap that grows from 128 MiB touches many, most of all in a surge.
  A thread cannot be preempted meanwhile, and the scheduler then lets every other runnable thread catch up, so one touch cost 300 ms or more. The collector's pauses touch new pages too: the longest took 468 ms in a run with huge pages, and 177 and 260 ms in two without.
- **Compiler threads.** The JVM may run 15 of them on 32 cores, and a surge gives them all work. Three servers' gateways then shared their processor with up to 45 of them.

## Fix

A server that has no cores of its own, that is, one with several cores and no `--cpus`, asks for no huge pages, and compiles with at most three threads (`tessera`).

In a directed experiment, three new servers that believed in 32 cores were confined to one, and were offered 6,000 edits a second for 10 s. About 11,800 edits in each run had a timeout of 100 ms. The machine was busy with other work.

| options | runs | answers over 250 ms late, in a run | the latest, s |
| --- | --- | --- | --- |
| as before | 7 | 481 to 2,548 | 2.25 |
| no huge pages | 4 | 112 to 1,048 | 0.97 |
| three compiler threads | 3 | 946 to 1,879 | 0.79 |
| no huge pages, and compiler threads of low priority | 3 | 483 to 667 | 0.77 |
| no huge pages, and three compiler threads | 3 | 0 | 0.20 |

## Test

`LauncherOptionsTest` checks the options. No test measures the delay, since it would depend on the machine.

## Cost

Such a server may miss the TLB more often, and on a large machine it may take longer to compile its code after a start or a failover. Neither was measured. In the experiment it confirmed more edits than before.
`TESSERA_JAVA_OPTS` overrides both options. Servers with one core or with `--cpus` are unchanged.

## What is left

The timed torture has yet to be repeated on a quiet machine. In three surges on a busy one, no gap of a gateway exceeded 150 ms, where seven had in two surges before the fix.

A thread that gets no processor until after a timeout still answers late, and so does one that the collector stops for that long. No deadline can help that, and P50 assumes that the server runs.
`StarvedGatewayTest.anEditWithAVeryShortTimeoutIsAnsweredInTime` is expected to fail. A kernel whose huge pages are set to `always` uses them unasked.
