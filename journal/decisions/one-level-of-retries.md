# Retries happen at one level

**Decision:** A forwarding server replaces a member that stops answering, but does not take a refused edit or read round the roster. A forwarded request carries its
deadline. **Commit:** "routing: leave retries to the client, and drop forwarded requests whose deadline has passed". **Status:** still holds.

## The problem

After a loss of power on 99 machines, clients resent 20 million times, and a server took each of those attempts to every member of the board, up to nine. A member that
answered `overloaded` thus passed its load to the others, and the client received the first refusal's delay, which was often not the overloaded server's.
A server with a backlog also served calls whose callers had given up long before.

## What ends an attempt

- A peer's `overloaded` or `in_doubt` ends it at once, and reaches the client with the refusing server's own `retryAfterMs`. A member whose disk is full or stalled is an
  exception, because its refusal says nothing of the others.
- Any other refusal by a second peer ends it. The next attempt through that server starts at the following member, so a plain HTTP client that knows one server
  still reaches a working majority.
- A member that is suspected or restarts is replaced within the attempt, as before. This is failover, and it happens once for each verdict.

At first the local replica's `overloaded` ended the attempt too. `GroupIsolationTest` then failed: a server whose memory is taken by stalled boards refuses a healthy
board's edit, which another member can take. A local refusal is therefore still forwarded.

We considered ending the attempt at the first refusal. Then the restart of a single server would be visible to plain HTTP clients. We also considered a budget of retries for each
server, which would have added a rate to tune. Neither was measured.

The 100 ms in `no_majority` and `catching_up` stays, although an outage may last much longer. One server cannot tell a board that is down from its own isolation, and clients honour the
figure even when they move to another server, so a longer one would slow their failover. Their own backoff covers a long outage.

## Deadlines

Clocks are not synchronised, so the caller states the deadline relative to the latest heartbeat stamp that it has from the recipient. Its estimate of that clock is behind by one transit time,
which the answer needs anyway. An expired call is refused without touching the board (`calls_expired_total`). It is not dropped silently, because a heartbeat that waited in a queue can make the estimate too early.
The steps that end a hold carry no deadline, because they are useful however late they come.

## Review

An independent review of the code found no wrong answer. Every new way to end an attempt still answers "unknown" if an earlier member may have taken the edit, and an expired call is refused before it reaches the board.
