# Two entries that a member waited for in vain

**Decision:** A reported safe position also says that the reporter holds those entries, and a server stops if it cannot read a spilled entry for a peer.
**Commit:** "group: end two stalls on an entry that was never sent, or could not be read". **Status:** still holds.

Two random seeds did not recover at `f9857a1`. We first suspected that day's changes to the founding of boards, which had no part in either.
Both were bugs in the group layer. No checker, fault generator or limit was changed.

## Seed 3035257: a follower stayed one entry behind

**Problem.** A busy sequencer had not asked follower B for the group's last entry. The entry became safe, and the notice of that left before the replica's next step.
The notice therefore still withheld the entry's position from its `synced` field. The step then delivered the entry and dropped it from memory, because memory was short.
Nothing more was due to B, which knew that the entry was safe but not that anyone held it. It stayed behind until the next edit.
Keeping lazy batches in memory (`a451a86`) is no cure, because nothing is kept for a follower that has just been suspected.

**Fix.** A member reports as safe only what is in its own log, and `GapRepair` takes a reported safe position as held by the reporter.

**Not chosen.** Disclosing the entry in `synced` as soon as it is safe would leave the same gap whenever the sequencer's own sync is not part of the majority.

## Seed 3059324: a view change waited for a damaged entry

**Problem.** A sequencer without a majority logged entries that nobody else had, and spilled them to disk, where one was damaged. Its peers restarted, and the new view's cut
included that entry. They fetched it for ever. The donor treated the failed read like one of a delivered entry and offered a snapshot, but no snapshot covers an undelivered entry.
A server already stopped when it could not read a spilled entry back, but it reads back only safe entries, and this one could never become safe.

**Fix.** The same rule now applies when the entry is read for a peer. The restart finds the damage, and the new incarnation no longer claims the entry.

**Not chosen.** Dropping the entry while running would retract an acknowledgement within one incarnation, which the quorum rules do not allow.

## Evidence

With the fixes applied to `f9857a1`, both seeds pass. Each trace is unchanged until after its last fault, and first differs where the fix acts:
B fetches the entry at 2.79 s, and A stops at 1.72 s. These scenarios fail without the fixes:

- `UnsentEntryTest.aFollowerThatIsToldOnlyThatTheLastEditIsSafeFetchesIt`
- `GroupIsolationTest.aViewChangeDoesNotWaitForeverForASpilledEntryWhoseOnlyCopyIsDamaged`

An independent reading found that the tests only add cases. The existing scenario in `GroupIsolationTest` keeps its steps and its assertion.
