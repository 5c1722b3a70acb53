# One name meant two boards after a loss of the directory

## How it showed

The directory's survivor had never heard of the board north, whose servers were cut off. After `accept-loss`, north was 404 and could be made again, and both boards confirmed the same berth and window.

Who found it was not recorded: it was already a known limit when the review of `c04ea8f6` reproduced it.

## Cause

The recovery ended after 5 s, whichever servers had yet to offer their boards.

## Fix

The directory's sequencer asks every server on record whether it has offered all that it has (`DirectoryRecovery`). After 5 s, moves and repairs resume, and the directory records who is missing (`AwaitServers`).
Until those have answered or have been removed, it makes no board, denies none, and lists none for a backup. Each refusal names them. Only the directory's own lost members are excused.

The survivor may never have heard of a server. `accept-loss` used to answer "there is no server" if the operator named one, and then denied its boards. For the directory it now asks for such names, and the recovery waits for them too (`AwaitStrangers`).

## Test

`DirectoryLossTest.aBoardThatNoMirrorRemembersKeepsItsNameUntilItsServersReturn` and `serversThatOnlyTheOperatorKnowsOfAreAwaitedUntilTheyReturnOrAreRemoved`.

## Cost

After a loss of the directory, a server that is gone for good must be removed before boards can be made or backed up. So must a name that was mistyped in `--lost`. There are two new changes of the directory, and a new field in a survey.

## What is left

If all servers of a forgotten board are forgotten too, and the operator does not name them or removes them, its name can be taken. The board then returns as `recovered-N.NAME`.
`DirectoryLossTest.aBoardOnServersThatTheSurvivorNeverHeardOfIsNotDenied` shows that, and is expected to fail. Names that the operator does give [are kept on disk](named-servers-are-forgotten.md).

The survivor's disk, and all that it hears, are the same whether or not those servers ever joined. P30 forbids a 404 in the first run, and P29 and P112 demand that boards can be made in the second. There are two ways out, and both break more than they mend:

- The recovery could last until the operator says that no other server exists. That was tried: the test above passed, and 20 of the other 23 cases of `DirectoryLossTest` failed, as would every script that makes a board after `accept-loss`.
- No board could be placed on a new server until every member of the directory knew of it. One member that is down would then stop a fleet from growing, although the directory has its majority. A member that was replaced meanwhile could still be the survivor.

Three narrower ways fail by the same argument, and were not built:

- To wait only if the survivor may have missed edits. It always may have, because the other members are a majority without it.
- To wait until the directory's lost members are back or removed. They come back empty, so the survivor knows no more than before, and the 404 is only put off.
- To give each board one replica on a server that every member knows. In the test those servers are the directory's own three, so that would forbid the board, and its replica could be lost with them.

Any fix must put the knowledge of a new server on every disk that may survive alone before a board is made there, or must never again say that a board does not exist. The first breaks P9 for the directory, and the second the contract.

The first would not even suffice at that price. A group may have one old disk, and that disk may be the survivor. Whatever a member had acknowledged before the board was made, it can come back from a copy that is older than the board's servers.
So no rule for the time *before* the loss can help, and a rule for the time after it has only three inputs: the survivor's disk, the servers that answer, and the operator.
The first two are the same in both runs. The third is used: `accept-loss` asks for the names, and waits for each. A further step in which the operator confirms that the list is complete would ask the same person the same question, and a wrong answer would show the same bug.

## The operator's word after all

The last argument was wrong in one respect: an operator who is asked nothing gives a wrong answer by default. A recovery now awaits `unlisted-servers`, as a rebuild from an excerpt did, unless the intact survivors meet every majority. That needed no new format.
A backup is still taken meanwhile, since refusing it would save no forgotten board.

We wanted to spare the common case, in which a survivor sees the other members' ports close. A packet filter that rejects gives the same reports while the others go on, so that proves nothing.
`UnlistedServersTest` has the cases. In other simulations `RecoveryCloser` gives the word at once, so they still cover a word that is false.

## The attempt to break it

The operator's commands still said that the board did not exist while its servers were awaited, so a `delete` seemed done. They are now refused too, and the test above sends them.
An older log replays as before: without `AwaitServers`, a creation is rejected exactly when it was.

A mistyped name in a command that was refused was awaited after the corrected one, and a command for all boards still said "there is no server".
Names now count only once the directory's loss is ordered, by either form of the command (`aNameThatWasMistypedInARefusedCommandIsNotAwaited`).
