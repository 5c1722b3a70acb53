# Three permanent stalls that random seeds found

**Decision:** A newcomer asks to join only once what it fetched is on its disk. A mirror without a source copies the
server's own replica of the directory, and a keeper that cannot find the directory asks other keepers as well as the
seeds. **Commit:** "fleet: end three permanent stalls that random seeds found". **Status:** still holds.

All three were bugs in the system. No checker, fault generator or limit was changed.

## Seed 17265 at `fd4d308`: a newcomer with a stalled disk

**Problem.** One of a board's three servers was paused, and repair began to replace it. The chosen newcomer's disk had
stalled 16 s earlier, but an idle server writes nothing, so nobody knew. The newcomer fetched the whole log in one
response and reported that it had caught up before any of it was synced. The view that added it needed three of four
servers, and only two could log it. A board that had been working stopped.

**Fix.** Every response but the last already waited for a sync. For a server that is not on the roster, the last one
now does too (`StateTransferReceiver`). The stalled newcomer never asks to join, and the board keeps its roster.

**Not chosen.** Waiting for the newcomer's report in the view change also proves its disk, but the board takes no edits
during that wait. Making members wait for the sync as well gains nothing, because a member that returns does not raise the majority.

**What remains.** A disk that stalls between that sync and the sync of the view still stops the board until either
absent server returns. That is the documented case of a newcomer that fails as it is admitted.

## Seed 1071009 at `a92f350`: a survivor without a mirror

**Problem.** Two of the directory's three disks were lost. The survivor had an intact replica, but it had always crashed
within the 100 ms that the mirror waits before it is saved, and no other server had a mirror either. A restarted
replica serves no watch until it has caught up, which here takes `accept-loss`. Every command needs a mirror, so
`accept-loss` was refused for ever.

**Fix.** Whenever the mirror has no source, it copies the local replica if that is catching up and is further ahead
(`MirrorSubscriber`). This is safe because a mirror may be any state that the directory has been in. A replica that
awaits a new era is not copied, since its latest state may not be one of those.

**Not chosen.** Saving the mirror sooner only narrows the window.

## Seed 1014603 at `a92f350`: seeds that had all lost track of the directory

**Problem.** The directory moved off the seeds while seed B was down, and the other two seeds were then wiped. B's
mirror listed the directory on the seeds, and its only fallback was the seeds' mirrors, which were copies of its own.
The three seeds fed each other that stale state for ever, although it named two other servers that were up to date.

**Fix.** If a server that the mirror lists for the directory is up and yet serves no watch, the directory may have
moved. A keeper's fallback then alternates between the seeds and three of the other keepers in its mirror, in rotation.

**What failed.** At first a keeper asked the others even when every listed server was silent. In
`DirectoryLossTest.groupsDoNotRepeatWhenTheSecondSurvivorNeverHeardOfTheFirstLoss`, the holder of the last copy then
learned that it had been declared lost and set that copy aside, so `accept-loss` had nothing to go on from. We also let a
keeper leave a seed that was feeding it. New keepers then watched each other, and a cluster's first board took 850 ms
longer to make. So the other keepers are asked only after the seeds have brought no progress.

**Not chosen.** B's tombstone also named a current member, but only because the directory had not moved any further.
Always asking the keepers first would never reach the seeds if those keepers were stale too.

**What remains.** The seeds still cannot rejoin if none of their mirrors names a running server that knows more, or if
every server that their mirrors list for the directory is down.

## Evidence

Our first check proved nothing: each seed passed with the fixes, but its trace differed long before the fault. So we
switched each fix on alone, and only after the seed's last fault (at 50 s, 10 s and 15 s). Each trace was then identical
up to that moment, and each seed passed on its own commit. Each scenario below failed on all of 200 seeds without the
fixes, and passed on all 200 with them.

- `ServerReplacementTest.aNewcomerWhoseDiskHasAlreadyStalledIsNotAdmitted`
- `QuorumLossRecoveryTest.aSurvivorWhoseMirrorNeverReachedItsDiskStillAcceptsALoss`
- `MirrorTest.theOnlySeedWithAMirrorFindsTheDirectoryThroughTheOtherServersInIt`

## What a review found

The review found no fault in the three fixes, and their scenarios pass on seeds 1 to 40. The newcomer's wait for its sync ends with the transfer's
timeout, so a stalled disk does not keep a catch-up permit. The second fix had been [built twice](../decisions/mirror-from-own-replica.md), and only this one remains.
