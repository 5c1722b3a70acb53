# Rejections that an accepted loss takes

**Decision:** An edit whose outcome was lost still counts as new. **Status:** open. `OpenWrongAnswersTest` shows both cases below, which independent tests found on real servers.

## A late copy of a rejected edit

The survivor lacks the rejection, and may apply the copy.

We tried answering `expired` to an unknown edit whose `at` is before the era began. The board stored that time, and a sender raised the attempt's floor to it.
That passed the 82 tests of losses that were run. But within 15 random seeds, a new edit that was sent 3 s after the loss was `expired`.
The likely cause, which was not traced, is that the era's start is one server's clock and `at` is another's. There is no room for a margin, since a loss can be accepted seconds after the last outcome.
By its code, the Java client would also give up edits that had only waited out the outage.

A fix needs no clock if an edit names the era in which it was first sent. That is a change of the API and of both clients.

## A rejected edit in the survivor's log

A sequencer that is cut off may have logged an edit which the majority then rejected. It cannot tell that entry from one which the majority confirmed, so it must apply it.
If the rejection was `held`, a library has gone on under a new `n`, and the edit is applied twice. That much could be prevented if a retry named its earlier numbers, which was not tried.
