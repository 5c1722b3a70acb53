# History is taken back from kept copies

**Decision:** edits that no member's history has are asked of the board's kept copies before they count as lost, and again at each later pass. No former history is erased while a kept copy or an image of the log may need it.

## The problem

Four known bugs lost a board's history although some disk had it. In three of them it ended up in a kept copy, where an operator could read it, but the board answered 410 for good.

- `accept-loss` left only a stand-in, and the absent server returned.
- A replica had a snapshot, and its donors were declared lost before it had copied their history.
- A survivor with bad sectors restarted before it had copied its [spared history](../bugs/history-after-a-whole-bad-file.md).

In the fourth, that survivor was declared lost in the same interval, and its spared history was erased.

## The options

| Option | Verdict |
| --- | --- |
| End each case where it arises: wait longer, or refuse the loss. | An operator accepts a loss because waiting has not helped. Each new way to a gap would need its own fix. |
| The holder of a kept copy pushes its edits to the board. | That is a new background task, with its own retries. |
| **The copier asks the kept copies last** (`HistoryLender`). | It already goes over lost edits again and again, and only ever adds to a history. |

## Which edits are the board's

A kept copy may have edits that its board never had, so the copy decides what it lends (`CopySummary.Provenance`), and the board asks only for `seq`s outside its gaps.

| Danger | Guard |
| --- | --- |
| The copy's last entries never became safe, and a view change gave their numbers to other edits. | Each record of a log says how far the order was safe when it was written. The copy lends nothing beyond that. |
| Two sides went on from one loss, or a cluster was restored with `--keep-seqs`. | Both sides' era ids say up to which `seq` they agree. |
| The copy is of another board of that name, from a cluster that was founded by mistake. It has the same era id, and may have the same group number. | A snapshot now has the history's `Origin`, a digest of the board's first edit in format 13. |

We first meant to prove a copy by an edit that both histories have. But a stand-in arrives some seconds after its absentee has died, so on a busy board the two share no edit.

## A regular that never had the history

One seed in eight of the new scenario hung. The survivor's first new target named a server that had just been declared lost, and was not reported down yet. It thereby became a regular, and then an absentee for whose history everybody waited. Such a server now becomes a regular only once it is on the roster, and a board that has been through a loss asks its kept copies even while a member is silent.

## What is left

- A copy cannot know that its very last edit became safe, unless a later entry or a checkpoint says so. That edit stays a gap, and can be read in the copy.
- Lost edits are asked for at each new view, and otherwise at intervals that grow to 17 minutes.
- A board that has had no edit in format 13 has no origin, and a copy from before that edit lends nothing.
- `remove` of an absent server that is down gives its history up. If it returned, it erased that. It now [gives it back](parked-histories.md).
