# No `seq` of a board means two edits

## The problem

A client names edits by `seq`, in `after`, `atLeast` and `ifVersion`. There were three ways for one number to mean two edits.

1. A cut-off sequencer logged an edit, the others confirmed another at that position, and then lost their disks. The survivor applied its entry before `seq` jumped. On real servers, the resend of that edit and the lost edit were both confirmed at `seq` 2. No mistake was needed.
2. Two directories that could not talk could issue the same era, and both sides then counted from the same number.
3. A restore or a recovered directory forgot a board, and a new board of that name started at 0 again.

## The survivor's last edits

| Option | Result |
| --- | --- |
| Keep their numbers, and renew only their versions. | That was [the former design](../bugs/version-means-two-things.md), and is case 1. |
| Drop them. | Under load nearly every survivor has such edits, and they were confirmed. |
| Jump first, and then apply them. | It needs no translation, but is unsound, so it was not built. One of them may name in `ifVersion` the number that another was confirmed at, and would turn from confirmed to rejected. A survivor that had delivered more than the coordinator would also have to undo edits. |
| Apply them, and translate each answer. | Commit `40b8e983`. It translated in five places, and still missed rejections, a decider's open records and copied history. Any new answer could forget it. |
| Apply them, and replace the numbers in the replicated state once. | **Chosen.** `Renumbering` visits the outcomes, the held parts and the open decisions at the era's first view. No answer is translated, and the hash that replicas compare covers the new numbers. It costs one pass over the outcomes for each loss. |

The history stores its records without gaps, so it needs only an entry in `SeqJumps`. Renewing the versions changes the hash, so it takes a number of its own. Without that, seed 855 showed two hashes for one `seq`, in a snapshot and in the history.
A version cannot be the edit's own new number, because `VersionedState` gives all of those items one version, and users' apps implement it.

Survivors that had delivered different amounts agree, because the view says how far its coordinator had delivered. One that had delivered more has shown the old numbers, which were safe and so mean no other edit. The price is that one edit can have had two numbers.
A decider still remembers a voter's old number, so `ShareCheck` now repeats a confirmation with the numbers that the voters give.

What the coordinator had delivered is not always the right limit:

- **It may lie before an earlier era's first view.** The first attempt renumbered nothing then, which left case 1 open. An era begins only once, so the numbers up to its view are certain, and the limit is raised to that.
- **It may be 0 on a restored board**, whose old snapshots do not say where it began. The limit is then 2^20 below the last `seq`, which also moves numbers that never existed.
- **It may lie within an earlier survivor's last edits.** A replica that catches up delivers them as safe, and may be the next survivor before it has the view that renumbers them. We first assumed that whatever was delivered is certain, and found this case by reading.
  A board now reports nothing as certain that it delivered while its roster was of a later era than its view, and its snapshot carries that limit. If the first process of an era dies, the next one may so renumber all edits since its checkpoint.

The design asked for a new marker in the era's first view. None was needed: only rosters of disk format 11 have a `Decree`, so older logs replay without renumbering.

## Where an era and a new board start

An era starts at its number times 2^40, plus an offset below 2^39 that each recovered directory draws. Two such ranges of a million edits overlap with a chance of about 1 in 275,000, and that only if both directories issue the same era for one board.
A board that is beyond the range, as after a restore, still jumps to the time. If the clock is behind it, it skips 2^32 for each era, but now at most a 32nd of the numbers that are left below 2^53.

| Option for a new board of a restored cluster | Result |
| --- | --- |
| Record the restore's first `seq` in the directory. | It needs a new request and a new field, and a second rule for a directory that is recovered later. |
| Use the time of the cluster's founding. | A cluster that was founded in advance may be older than the boards that it replaces. |
| Use the time of the board's creation. | **Chosen.** It needs no new state, and covers clusters that were restored earlier. It is the time that a majority of the board's servers have reached, since one fast clock would make every backup come from the future. |

A recovered directory starts a new board just below the eras that it issues. Either start is recorded as a jump from 0, so `history?after=0` works as before, and a client of the former board gets 410 or a snapshot.
A backup reads a board that was made meanwhile from its first edit. It took such a jump for a loss and began another round, so it is now told where the board starts. At first it believed that even for a copy from before a loss at `seq` 0, and seed 24 of `BackupSwarmTest` found a backup that could not be rebuilt.

## The checks

The first attempt translated answers back before the simulator's checkers saw them, so they could not see a reused number. `ReferenceHistory` now derives the new numbers from the view by itself.
`OneEditPerSeq` compares all that clients were shown, and forgets nothing at a loss. Few seeds lose an edit at the very number of a survivor's, so it also forbids showing any number that only survivors have applied.
`NumbersAfterALossTest` shows that these checks can fail, and `AcceptedLossTest`, `SurvivorsTailTest`, `NumbersAfterARecoveryTest` and `NamesAfterARestoreTest` have the named scenarios.

## An id for each era

Sides that cannot talk share no counter, so only chance or time separates their numbers, and `--keep-seqs` reuses numbers by request. A `seq` has 53 bits, so the rest has to travel beside it: each era has a random id, which clients send back (`EraId`).

| Option | Result |
| --- | --- |
| Reject whatever names another era. | Every edit that waited out a loss would be `changed`, although its versions are right. |
| A plain random id, and a list of its ancestors on the board. | A restore from before a loss knows nothing of the client's era, and so cannot tell which of its versions they share. |
| An id that lists the first `seq` and a random number of each of the last eight eras. | **Chosen.** Two ids alone give the last number that they share. A board without a loss has the id `0`, which costs an edit about 15 bytes. |

The id was not enough for edits. One that is made during an outage may name the version of an earlier pending edit, which the new era then writes, and so would look like a number from a lost branch. An edit therefore also says up to which `seq` its client had seen the era. If that lies in the shared past, nothing is checked.

The rejection is not ordered. The shared past of two ids never grows, so every attempt gets the same answer, and no log entry changes. A voter checks its own part.
A watch is checked once, before it begins, since cursors and shared feeds never go back. A replica whose era led to the client's is only behind, and sends no snapshot: it may be the side that was declared lost.

Confirmations name no era, because a decider does not know its voters'. A library that sees `seq` jump asks the board once. A loss takes its random number from the decree and the time. A restore, and a new board that starts above 0, take the cluster's id, which has 32 fresh bits.

## What is left

A client that sends a bare `seq` keeps the risk. So does a library that has only ever written to a board whose numbers did not jump, and a watch that stays open on a server through its adoption.
The hash in a renumbered edit's event is that of the state with its former versions. No client applies those events to a state, because a watcher from before the jump gets a snapshot.
