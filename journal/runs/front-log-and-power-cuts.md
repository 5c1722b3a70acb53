# The front log and real losses of power

**The question, written before the run.** Does every confirmed edit survive when all servers lose power together while the [front log](../decisions/front-log.md) has their only durable copy?
A killed process keeps its page cache, so only machines whose unsynced writes are really dropped can tell.

**It did, through six cuts.** Five servers of `2f63cfbe` had four cores and two lanes each. Three were pinned, so that their lanes wrote the front log themselves, and two used its thread.
They took 12,000 edits a second on 1,600 boards, while `torture load` recorded further clients. All five lost their unsynced writes and their boot marks six times, once only 7 s after the cut before.

Each of the 25 starts that we looked at took two or three batches from the front log, and none reported damage. All 2.75 million edits were confirmed, and every board's final state matched. The record passed every check of correctness.
The longest wait was 24 s. The record was checked without a list of faults, so its times were not judged.

These machines never tear a block of 4 KiB, and keep direct writes even without a flush. So the run does not show that the lanes' own writes are flushed.
