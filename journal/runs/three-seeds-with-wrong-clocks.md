# Three failing seeds with wrong clocks

Of 30,000 fresh seeds on `8cc89249`, four failed. These three were traced with print statements in `MajorityClock` and `DedupTable`. None shows a lost or doubled edit. Their checks are unchanged, so such seeds can still fail.

## 730016108 and 730029692: an edit without a time

In both, all clocks were set forward together, and a server had not heard some members since before that. Half a minute and 100 s later, it dated an edit while it heard too few members.
In the first seed it had four live readings of 203 s against five last readings of 36 s. In the second it had two against three, 72 s apart.

`medianOfAllMillis` then gives no time, because the server cannot tell this from being cut off with the only wrong clocks. That is the intended rule.
`AgreedTimes` assumes that a server forgets a reading within 30 s, and sees no disagreement when all clocks move together. But a silent member's last reading counts for as long as it is silent. So the check is too strict. To mend it without making it blind, it would have to know who has heard whom since the last change of a clock.

## 730001718: `expired` for an edit without `at`

The board had a tombstone of that very edit, with a stamp that was three minutes slow, from before all clocks jumped ahead. So an earlier attempt had been ordered, and had expired, although the client was never told that. The board then rightly answers every later copy as expired, and the edit was never applied.

`HonestErrors` allows that only for the stamps of the attempts that it still holds as open. We did not find why it had dropped this one.
