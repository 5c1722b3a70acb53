What this entry leaves open is now [a stated assumption](../decisions/assumptions.md), and a passing test has replaced its expected failure.

# After wrong clocks, a board called new edits `expired`

## How it showed

If the clocks ran ahead for over ten minutes while more than 1,024 clients of a board came and went, the board later called new edits `expired`, while real time
passed through the times that those clients had used (P49). No edit was applied twice.

Who found it was not recorded: it was already a known limit at `c04ea8f6`.

## Cause

A board kept 1,024 named tombstones, and merged older ones into intervals of time, within which it cannot tell a new edit from a forgotten one
([why](../decisions/wrong-clocks.md)). It answered `expired` for both, which is untrue of the new one.

## Fix

- A board keeps the names for a week, up to 65,536 of them, so new edits are applied. The sender of each edit says for how long, so every replica and every replay drops the same ones.
  It asks for the old minimum while its server's tombstones take a sixteenth of the least room that any member has for states.
  While they take under a sixty-fourth, it asks for ten years, so that only the number of clients matters. Dropping the week altogether would have sent a server with many boards to the minimum again and again.
- An edit that only a nameless interval covers, and that is not too old by the clocks, is refused. That is true whether it is new or not. Five minutes after its `at` it is `expired`.

Both rules apply only to messages of disk format 9.

## Test

`ForgettingTest.aNewEditIsAppliedAtATimeThatWrongClocksOnceGaveToManyClients`, `aNewEditIsAppliedWeeksAfterTheClocksWereCorrected`, `aNewEditIsNotCalledExpiredAtATimeWhoseClientsHaveLostTheirNames` and `aServerThatIsShortOfMemoryKeepsFewNames`.

## Cost

An edit takes one or two more bytes. A board with many clients keeps up to 3.5 MiB of tombstones, and its snapshot about a third of that.

## What is left

Beyond those limits the board refuses edits for a while, although the clocks are right again. `ForgettingTest.itIsAppliedEvenIfAMemberHadLittleMemory` is expected to fail.

No bounded memory avoids that. Given enough clients, two runs with different sets of clients leave the same summary. Take a client that is in the first set and not in the second, and its edit with the same `at`.
In the first run it is a copy, which must not be applied again. In the second it is new, and P49 wants it applied. The board cannot keep names only while its clocks are ahead, since it does not know when they are.

## The attempt to break it

Two gaps were found, and each has [its own](names-fill-a-smaller-heap.md) [fix](expired-without-other-clocks.md). By reading, no edit can apply twice, since a nameless interval never shrinks.
An old resend is refused only until five minutes after its `at`. The table depends only on the messages, and `Forget` and backups keep the same rules.
While 65,536 names lie in the future, each edit is compared with all of them, which takes about 70 µs.
