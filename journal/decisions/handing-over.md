# Graceful shutdown on SIGTERM

**Decision:** On SIGTERM a server declares itself [slow](slow-servers.md), which already makes it pass on its ordering
tokens and its work. It tells its clients to reconnect elsewhere, and exits once no group needs it. **Commit:**
`fd1b847`. **Status:** still holds. The goal of 250 ms is met in the simulator, and has not been shown on real
processes.

**The problem.** When a sequencer is killed, its boards wait 375 ms for the failure to be detected, and then for a view
change. A rolling restart pays that once for each server, and the goal is that no edit waits over 250 ms.

**Options.** None but the last was built.

- *Drain it.* That moves every replica's state, twice, for a stop of seconds.
- *Leave each view.* A flush for each of 10,000 replicas, where a silent follower needs none.
- *A "leaving" flag of its own in heartbeats.* Every rule that would read it already reads "slow": tokens leave a slow server and do not
  come back, its edits are forwarded with a `try`, and peers take their calls and feeds away from it.
- **Call it slow, for good.** One field in `SlownessDetector`, and no new message. The price: peers can't tell a leaver from a server that is merely
  slow, so two that stop at once each count on the other. With all stopped together, one logged that its boards would carry on.

**What it waits for** is the taker's own word that it holds the token, and a majority of others at work. The second is what makes
`/readyz` and the next SIGTERM safe to run back to back. It does not wait where waiting can't help, so a whole cluster stops in a second.

**Clients.** A WebSocket gets `leaving` once. One opened later does not: behind a load balancer with one address, a client would otherwise connect,
be told to leave, and connect again without end. For the same reason the libraries open a new connection even to the same address.

**In the simulator**, five servers restart in turn under 200 edits a second, a fifth of them moves. In 300 seeds every edit was confirmed at its first
attempt, within 250 ms. With `kill` in place of SIGTERM the same story goes over that.

**On real processes it has not been shown.** The first run, on cores that were shared with builds (the generator was starved a third of the time):

    ./tessera bench --workload rolling --servers 5 --size 0.1 --scale 0.06 \
        --set warmup=15 --set faultAt=8 --set faultFor=60 --set seconds=80

No edit failed of 240,692. The longest wait was 213 ms over the first three restarts, and **532 ms** over the last two, when the median had risen fivefold and stayed there
after the last. Most peaks fell in the second of a hand-over. One heartbeat then disturbs every replica that the leaver shares, on all its neighbours at once, and
that grows with the boards; whether that is the cause was not measured.

A second run, with no idle core at all, had a longest wait of 1,098 ms, again as a server handed over, and was void for taking too long. The logs of its first hand-over show 635 tokens gone
in a third of a second, and no suspicion until the server had exited. Four short runs of the first hand-over alone were meant to tell the boards' share from the clients'. They gave 133 ms (a fifteenth
of the connections, no watches), 418 (no watches), 281 (a tenth of the boards) and 122 (unchanged), so the machine's noise outweighs both. Tokens and notices
still all go at once. Spreading them over the notice is the next thing to try, on a quiet machine.

**A wrong guess.** A first scenario restarted one follower and stopped the other in the same instant, and expected it to wait. It left at once, having heard
nothing yet. No hand-over can cover a failure that is younger than the detector's timeout.
