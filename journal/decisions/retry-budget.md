# A budget for clients' retries

**Decision:** A resend passes a backoff, a window for its board and a token bucket for its session, and each session keeps its own routes. **Commit:** "client: give retries a budget and a window, and route each session separately". **Status:** still holds.

## The problem

On 99 one-core machines that all lost power under load, the clients resent 20 million times and made 366,000 connections, and the
backlog did not clear until the load stopped. Every unordered edit was resent on its own within 200 ms for ever, `retryAfterMs` was
mostly ignored, and a session at its connection limit closed a connection whenever it kept refusing. One hint also moved every session
of a process, so no server could have spread a busy board's planners.

## The choices

These were reasoned from the limits on waiting, and checked against scripted servers in `RetryPolicyTest`. The rejected options were not built.

- **The backoff follows elapsed time, and not the number of attempts.** With doubling, an outage of 2 s can end in a wait of 4 s,
  and the limit for a zone that is cut off is 3 s. A delay of at most a third of the elapsed time makes that 2.7 s.
- **A resend that succeeds returns its token.** With a plain share of successes, a session with 2,000 requests on a dead server would need
  minutes to fail over. With the refund it needs under 15 round trips. Exempting the two prompt retries instead would let an overloaded
  fleet receive three times its load.
- **The budget belongs to a session.** A budget for the process would need locks, and would let one user's dead board delay another user.
  The cost is that the floor of five a second is multiplied by the sessions: about 40 a second for each server at 6,000 sessions and 800 servers.
- **The window grows beyond 8 only while answers are quick.** A fixed window of 8 would limit one session to 4,000 edits a second at 2 ms.
  Plain slow start would let the hundred planners of a busy board put their whole backlog on its sequencer, where attempts time out.
  "Quick" first meant 100 ms, which [held a cold fleet's backlog in the clients](../runs/one-core-recovery.md). It now means a second.
- **A move has its own window.** Otherwise a move to a board that is down would become the probe of its healthy board, and block it.
- **A late ping is judged with the other sessions' evidence.** A timeout that doubles after each false suspicion would make a server that
  pauses again and again cost more each time.

## What failed

The first rule for rebalancing replaced any connection to which no route had led for 5 s. While every server refused, routes kept
moving, so connections looked disused: a session with two connections opened 10 in 20 s. Pacing the replacements made that 8. A session now
rebalances only while none of its servers refuses, and opens at most 6.

## What is left

A watch stays where a failover put it, even if that server becomes the sequencer. An answer that arrives after its connection was judged
silent is dropped, and the edit is resent. The TypeScript client does not know rosters, so it does not choose a follower for a watch.

## What a review found

`RenewalTest` was changed because a watch no longer has to go to `s1`. Every server now grants the minute, and the test counts one connection
over all servers instead of one to `s1`. Its times and its requests are the same, and a second connection to another server now fails it, so it is stricter.
