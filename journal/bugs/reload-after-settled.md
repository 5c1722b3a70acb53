# A reload turned a confirmed edit into `unknown`

## How it showed

`faults.test.ts` failed in about 4% of its runs. After a reload an applied edit was resent for 30 s, and ended as `unknown` with the reason `settled`.

Found by the review of `c04ea8f6`.

## Cause

`Outbox` called a name settled as soon as it had its outcome, which is before the store has forgotten the name. An edit of another board then carried that
`settled`. If the tab went before the store's write, the next client resent a settled name.

## Fix

A name stays unsettled until the write that removes or replaces it has succeeded.

## Test

`web/client/test/reload-after-settled.test.ts` tries every moment of a reload, in simulated time. `faults.test.ts` then passed 6,000 stories in a row, which are
40 of its runs.

## Cost

Servers forget an outcome one write of the store later. If a write fails, that client's `settled` no longer advances, and its outcomes are forgotten by time.

## The attempt to break it

`faults.test.ts` passed 4,800 more stories, and a run with added outages of 40 and 310 s. Against real servers under faults, six users with stores were restarted at
random moments. Each applied edit was reported as confirmed in the end, and none was applied twice.
