# Rejections that an accepted loss takes

**Decision:** The client says what the survivor cannot know: that an edit has had no outcome, and which names it has had before. **Status:** in use from format 12 on. `LostOutcomesTest` shows both cases, which independent tests found on real servers.

## A late copy of a rejected edit

The survivor lacks the rejection, and the copy has the same bytes as the resend of an edit that was never answered.

We first raised the board's floor to the start of the era, so that every earlier edit had expired for good. Within 15 random seeds, a new edit that was sent 3 s after the loss was `expired`, presumably since `at` came from another clock. The libraries would also have given up every edit that had only waited out the outage.

Now the answer has no effect, and says that the loss is its only cause. `at` was never part of an edit's identity, so a client without an outcome renews it and keeps its `n`. A wrong clock thus costs a resend. The time of the loss is in snapshots but not in the hash, because no delivery depends on it.
By its time alone, a copy still passes if a clock is off by more than the whole outage. So from format 13 on, each of the libraries' attempts also names the latest era that its client knows, as `sentIn`. The edit's `era` cannot serve for that, because it says what the edit's versions mean and must never change. A client that has not read the board names the first era, and pays one more round trip, once, if the board has had a loss or a restore.

A copy without `at` is a new edit in all that the survivor can see. We first let it pass, because `accept-loss` promises a board that takes edits. From format 13 on, the board refuses such edits for six minutes, which is as long as the API recognizes their copies, and the refusal says that `at` gets a client past it. The six minutes run by the wall clock from the date of the loss. By the monotonic clock alone they would begin again at every restart, since a snapshot does not tell how old its loss is.

## A rejected edit in the survivor's log

A sequencer that is cut off may have logged an edit which the majority then rejected. Its log is the same as if one follower had logged that entry too and confirmed it, and only the acknowledgement was lost. So it must either apply both kinds, or drop confirmed edits that it has. It applies them, and no design can keep that rejection final. What can be done is to say so.

| option | verdict |
| --- | --- |
| Refuse `accept-loss` until a flag says what to do with those edits. | Under load nearly every survivor has some, and nearly all were confirmed. So every recovery would need the flag, and existing scripts would stop in an emergency. |
| A flag that drops them into a kept copy. | Not built. They are delivered before the era's first view, so a replica that replays or catches up cannot know that it must skip them. They would have to be cut from the logs of all survivors in the flush, around the steps of moves that must stay. That is a new way to destroy confirmed edits, in the least forgiving code. |
| List them in the dry run and in the answer, and apply them unless the operator has asked to leave such boards waiting. | Chosen. The dry run is the usual first step, `--yes` is the choice to apply them, and `--only-if-sure` the choice not to. An edit that should not have been applied is undone by a new one. |

The list joins the undelivered entries of all survivors, so it may include an edit that one of them knows to be safe. It leaves out moves, which a survivor applies only if their decision was known to be final.

If the rejection was `held`, a library has gone on under a new `n`. The options for that retry were:

| option | verdict |
| --- | --- |
| The board takes an equal edit of the same client for a retry. | A program may well append the same value twice. |
| The client keeps `n`, and counts its tries. | `held` would no longer be final, and each outcome would need another number. |
| The retry lists its earlier names. | Chosen. Only names with an unanswered attempt count, so the list is nearly always empty. |

## What the six minutes cost

Three of our tests on real processes, and an independent script about an expired edit, sent edits without `at` just after `accept-loss`. They now send `at`, and check what they checked before. No rule can spare such programs, because their new edits have the same bytes as a late copy.
