# A sole seed skips group numbers

## The problem

A sole seed on a disk from before its directory grew can make boards with servers that also missed the growth. Both directories gave out the same next group number.
[The first fix](assumptions.md#where-the-argument-did-not-hold) compared the two directories when a mirror was replaced. `OldSoleSeedTest` showed that it missed a real board of the same name and number whose roster had changed.
By reading, it had three more gaps. An excerpt was never compared. A crash before the comparison lost the evidence. And a server on both rosters could exchange messages with the wrong group before its mirror was replaced.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
| --- | --- |
| An id for each founding, in the entry and the replica | It finds the stray board, but only after its replicas may have met the real ones. |
| That id in every roster and membership message | It is exact, but changes the group protocol, its hard state and its tombstones in every cluster, for a fault that only a sole seed has. |
| Set aside whatever the sole directory founded, when it is found to have grown | A server that merely missed the growth would give up its real boards. |
| A random number for each group | A stale mirror could no longer tell an abandoned group from a new one, which it does by `nextGroup`. |
| Skip numbers only at the growth | The boards made between the copy of the disk and the growth would still collide. |
| **Skip at the growth, and at random in each later process of the sole seed** | Chosen. |

## The design

An old disk is always run by a new process. So a sole seed that started with data puts a `SkipGroups` ahead of the first change that takes a number. The skip is random, and at most a 32nd of what is left below 2^21.
Once the directory has grown, its members skip to 2^21. A stray group is then one that the directory has neither listed nor deleted. `ReplicaLifecycle` already looks for those, after a restart and through excerpts too, and now sets them aside as kept copies.
A directory that was founded on several seeds rejects the change, and has no stray groups. Old logs have no such change, so they replay as before. One that grew in an earlier release skips when it is next started.

This removed the comparison in `DirectoryMirror`, both checks for a number in use in `BoardBootstrap`, and the erasing of unfinished foundings in `OldDiskCheck`.

## What else had to change

- An excerpt that had followed the old disk beyond the real directory's `seq` waited to be overtaken. It is now given up like a whole mirror, and a greeting with a later roster starts the barrier that shows this.
- A new scenario restarted two such servers at the heal, and found no kept copy. We suspected the vetting of orphans, but the servers had stopped. They had registered with the old disk, and took their own former incarnation in the real directory for a rival. They now register again.
- At first no greeting from a grown directory stopped a server whose mirror listed a sole member. A review showed that this spared a process that had really been replaced, and had slept through the growth. Its peers shut it out, so its mirror never changed, and on real servers it ran on and said that it was ready. It confirmed nothing in that run, but two such processes could be a board's majority. A peer that shuts a process out now stops it again.
- The skip also makes the real directory's later boards orphans to the old disk. Servers that followed it erased such a board if it had no edit yet, and it stalled after the heal. A sole seed's word now ends only a group that holds no board.

## What is left

The boards made between the copy and the growth are kept apart by chance. With n of them and m stray ones, the numbers overlap about n + m - 1 times in 65,536. Each process that makes a board shrinks that range by a 64th on average, so it halves in 44 such restarts.
The skip is made only before a board is placed, so that a seed in a crash loop uses none of it. An overlap is not detected. The id in every roster would close that.

A directory that has never grown sets nothing aside. It may itself be the old disk, and its orphans the real boards.
