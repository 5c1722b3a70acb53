# Probes under packet loss

**Decision:** A punctual neighbour gets all of its probes before it is suspected, and a link with heavy loss backs its probes off three times more slowly. **Commit:** "liveness: send a punctual neighbour all of its probes before suspecting it". **Status:** still holds.

## False suspicions at 5% loss

`trafficThatComesAndGoesThroughFivePercentLossRaisesNoSuspicion` failed on seeds 28 and 74 of the first 96. A punctual neighbour is probed after 80 ms of silence
and suspected after 200 ms. A tick can notice the silence as late as 130 ms, which left room for three probes at 25 ms. Three lost exchanges in a row are common enough
to explain that rate. The probes are now spread evenly over the time that is left, so nine must fail, and the suspicion comes at 200 ms instead of up to 25 ms later.

A fixed interval of 15 ms was rejected by calculation: it leaves five probes, or about one failure in 500 seeds. A longer timeout would slow failover.
The price is that a busy neighbour that is late or far away may get nine probes when its traffic stops, where it got three to five.

## A stall at 30% loss

`aBurstOfHeavyLossAtMostDoublesTheBytesSent` failed on seed 55. The first guesses, pacing and lazy acks, were wrong. A trace showed that eleven probes in a row had failed,
which stalled the link for 380 ms, and the backlog then fell into the next second. At 30% loss half of all exchanges fail, so a timeout that doubles each time makes
long stalls likely. While the loss rate is 15% or more, the timeout now doubles at every third probe. A dead peer behind such a link gets about a dozen more probes, once.

## The first lost tail

`aLostTailIsProbedFor` sees a repair within 7 ms only because a new link counts as lossy. On a clean link the sender must first wait for a lazy ack, so the repair takes
about 52 ms. `theFirstLostTailOnACleanLinkWaitsForALazyAckAndTheNextDoesNot` states that bound.

## What a review found

`aBusyServerIsNotSuspectedWhenEightAnswersInARowAreLost` passed with the fix reverted, because its traffic stopped at a lucky point in the tick.
It now tries ten such points. All pass with the fix, and six fail without it. The wait of 60 ms that `8494e78` added makes it stricter: without that wait none fails.
The change to `RetransmissionTest` only adds a case.
