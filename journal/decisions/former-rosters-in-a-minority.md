# Which `unknown` a minority may answer

**Decision:** `MinorityRefuses` excuses an edit that timed out within 10 ms only if the server reaches a majority of a former roster. **Commit:** "sim: judge a minority's short timeouts by every roster that the board has had". **Status:** still holds.

## The problem

Seed 97365 failed because an edit ended as `unknown` 2,088 ms after a cut. An operator had shrunk a board from B, E and D
to E alone, and E was then cut off. B still found the former roster in its copy of the directory. It reached two of those
three servers, so it forwarded the edit to D, which refused at once. But the client had allowed only 1 ms, and that ended
while the refusal was on its way back. B could not know what D had done, so `unknown` was the only true answer.

The checker already excused an edit that runs out of time on its way to another server. It looked for that server on
the current roster only. So the checker was wrong, and the system was right.

## Options

- **Look for another server of any roster on this side.** That excuses all that the old rule did, and more.
- **Ask for a majority of some roster on this side.** We chose this. A server that does not reach a majority of the roster
  that it goes by sends a probe before the edit, and a probe leaves no doubt. So the old excuse, one other member of the
  current roster, was never needed: we counted its uses in seeds 1 to 6,000 and found none.

The new rule excuses nothing on a board whose roster has never changed, where the old one did. The limits of 2 s and
10 ms are the same, and whether a side lacks the majority is still judged by the current roster. The checker cannot see
which roster a server goes by, so it accepts any former one. `MinorityRefusesTest` shows what is excused and what is not.

## What a review found

The rule is right. Its set of rosters includes the current one, but the excuse is tried only where the server lacks that one's majority.
No test showed that a minority of a former roster is not excused, and one does now.
