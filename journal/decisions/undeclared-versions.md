# Apps that keep `seq` and do not say so

## The problem

After a loss, a survivor's last edits may have the `seq`s of lost ones. A `VersionedState` renews those versions. For any other state the server [does what it can](../bugs/undeclared-versions-match-after-a-loss.md), but it cannot know which numbers in an edit are versions, so a lost version could still match.

## The options

| option | what it breaks | verdict |
| --- | --- | --- |
| Give a plain `State` no true `seq` | An app that stamps its items with `seq` stores a wrong number, silently. | No. |
| Make no boards of an app that reads `seq` in a plain `State` | That app, although it follows the documents and may never have a loss. Its existing boards keep the bug. | No. |
| Refuse `accept-loss` for every plain `State` | Every recovery of a user's app, the example included. Operators would learn to override it. | No. |
| **Refuse `accept-loss` if the state may depend on `seq`** | Only the command that can cause the wrong answer, and only for those apps. | Chosen. |

## Finding those apps

Replaying a board's log under other `seq`s shows only what its recent edits did. The first edit that keeps a `seq` may be the one in doubt, and the survivor has not applied it yet.

So `SeqUse` reads the jar's code, with ASM, for a load of that parameter in any `apply`. Passing it to another `apply` of the jar does not count. Every server has every jar, so the server that runs the command can tell without asking, in any format.
It errs towards refusing: a state that only logs `seq` counts, and so does a jar that has a versioned app beside a plain one. It misses a state whose class is generated while the server runs.
