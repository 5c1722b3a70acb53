# Answers that a board cannot know

**Decision:** These known issues stay. Each entry says why the obvious fix is wrong or falls short.

| issue | argument |
| --- | --- |
| A booking races a renumbering. | Without `ifBerths`, it has the same bytes as a booking of the name's new bearer, which the API must accept. |
| A board is in doubt about a decider that is written off. | The decider may have committed and told another voter, or aborted and told the client. Either guess can be wrong, so it takes an operator, who deletes the decider. |
| An app cannot apply a committed part. | The other boards have applied theirs. A default read must show the part or be refused, and only the app can make that state. |
| A version from a lost edit matches in an app that is no `VersionedState`. | The server does not know which numbers in a state are versions. It could replay the last edits under new `seq`s, but those that test each other's versions would then fail, and ids that are made from `seq` would change. That was not built. |
| A board refuses edits weeks after its clocks were ahead. | [No bounded memory avoids it](../bugs/expired-after-wrong-clocks.md#what-is-left). Keeping names for longer would use up their memory sooner, after which only 1,024 are kept. |
| Two tabs send an edit after their database was deleted. | Only that database said whether the edit had been taken over. A tab could give up all its unsent edits instead, but would do so even when it is the only one. |
| Many floods shut out a subject that does not settle. | Outcomes must be kept for minutes, and a flood looks like that subject until it has sent as much. Enough floods therefore fill any bounded pool. Other shares only change their number. |

Two more could be fixed, but need more to be stored. A reused name that differs only in a settled relative version needs a third fingerprint, of the text as it was first sent. The resend of a move whose decider was deleted needs that board's outcomes to outlive it.
