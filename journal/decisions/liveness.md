# A failure detector that reacts within 400 ms and tolerates packet loss

**Decision:** A peer counts as alive only when it echoes a recent heartbeat of ours. The detector probes every 25 ms
once an echo is overdue, and suspects the peer after 375 ms. **Commit:** `ef28af0`. **Status:** partly superseded by
[flush-storms](flush-storms.md) and [demand](demand.md): the timeout now ranges from 200 ms to 1.5 s.
[tokens-and-steps](tokens-and-steps.md) lengthened the penalty for flapping.
[late-is-not-dead](late-is-not-dead.md) replaced the echo as the only evidence, the interval, and the grace after a pause.

**The problem.** A dead sequencer must be replaced within a few hundred milliseconds, 5% loss must
change no view, and an idle server with dozens of neighbours must cost next to nothing.

**Evidence is an echo.** A heartbeat counts only through the stamp of ours that it repeats. That
proves both directions, and dates the news by our own clock, so heartbeats that sat in a socket
buffer during a pause can't pass for fresh ones.

**Beat slowly, probe quickly.** Neighbours beat every 100 ms, or every 50 ms where the beat can ride
on data. Once evidence is 130 ms old the detector asks for an answer every 25 ms, and at 375 ms it
suspects. With the probing taken out, the test of one hour at 5% loss fails. With it, for one pair
of idle servers over ten simulated hours:

| loss each way | suspicions | datagrams a second, each way |
| --- | --- | --- |
| 5% | 0 | 10.6 |
| 10% | 0 | 11.3 |
| 20% | 1 | 13.1 |
| 30% | 71 | 15.6 |

Phi accrual was not built: it adapts to jitter, but what we must survive is loss and sudden pauses.
A neighbour that is often merely slow has since been given up to 1.5 s ([flush-storms.md](flush-storms.md)),
and one that is busy and punctual only 200 ms ([demand.md](demand.md)).

**A server's own pause.** Verdicts get worse only on the detector's tick. A tick that is 100 ms late
shows that this server was paused, and it then listens for 250 ms before it blames anyone. The price
is that a server which stutters all the time suspects nobody.

**Flaps.** A server is steady after 1 s of life. At first each flap or restart doubled that, up to 64 s.
Each unbroken minute forgives one flap. A server that pauses for 3 s in every 10 was therefore steady
again after its first two pauses (2 s, 4 s), and not after the third (8 s). Those early returns
[proved too costly](tokens-and-steps.md), so the first penalty is now 10 s, and it doubles up to 80 s.
