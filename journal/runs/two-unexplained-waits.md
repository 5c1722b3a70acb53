# A slow machine that rejoins late, and a deaf server

**Decision:** neither showed a hang, and no code changes.

## The slow machine

[A real fleet](full-size-again.md) had a slow machine that installed no view for 90 s after a loss of power. This scene has one too:

    ./tessera simulate starved --scene power --servers 18 --pipelined --keepers 9 --boards-each 10 \
        --load 0.12 --far-moves 100 --no-watchers --slowest-cost 11 --fault-seconds 3 --seconds 45 --every 3

The machine's core is full throughout. The boards of three that it shares wait, because after a loss of power they need all their members. It rejoins by itself when its code has been compiled, so this is overload, and it ends when the machine can keep up.

A full socket drops the newest datagrams, so the machine answers only old ones. We tried emptying the socket when a backlog had stood for 750 ms, among over twelve peers of which none had echoed a recent timestamp.

| Edits that wait 30 s after the power returns | seed 1 | 2 | 3 | 4 |
| --- | ---: | ---: | ---: | ---: |
| As it is | 1,078 | 94 | not run | not run |
| Discarding the backlog | 3 | 1,173 | 0 | 85 |

That helps on some seeds and harms on another, so it was not kept. A fix would have to make peers send such a machine less. `CollapseTest.aMachineThatCannotReadAllItsDatagramsRejoinsBeforeItsCodeIsWarm` is expected to fail.

Linux grants a socket no more than `net.core.rmem_max`. That is not the cause, since the scene's sockets dropped nothing without the discards, and a larger buffer only makes the datagrams older.

## The deaf server

One run of the `deaf` workload, on saturated servers, had edits wait for the whole fault of 10 s. With `--servers 6 --size 0.03 --scale 0.01` on a busy host, the longest wait was 1.2 s. At twice that rate, on three saturated cores, it was 2.2 s, and waits were normal again 4 s into the fault. No answer was wrong.
Reading the failure detector found no state in which a deaf server stays trusted: its own heartbeats say that it hears nobody, and a backlog slows each of the two timeouts by at most four times. The run at full size has not been repeated.
