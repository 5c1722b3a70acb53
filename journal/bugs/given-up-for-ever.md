# A library member that sent again what was given up stayed stuck long after a cut

## How it showed

Three processes had eight groups, with 3 MB outstanding in each, and one was cut off for 5 s. The program sent its messages again from `onGivenUp`, as the library allows.
After the heal, delivery took from 29 s to over a minute, with up to 72,000 calls of `onGivenUp`. Nothing was lost.

Found by a tester of the clients, on real processes.

## Cause

A replica that delivers nothing while memory is tight abandons its own messages. Those that were sent again kept memory tight, and were abandoned in the very next step, usually before they had left.

## Fix

Until its next delivery, such a replica waits 1.5 s before it abandons messages again, and then twice as long each time, up to 24 s.
So that it does not take the others' memory meanwhile, its `hasRoom()` is false until that delivery.

## Test

`GrownGroupTest.aMemberThatSendsAgainWhatWasGivenUpIsNotToldSoInEveryTurn` and `untilItDeliversAgainSuchAMemberHasNoRoom`.

## Cost

A stuck replica keeps what a program that ignores `hasRoom()` sends during the pause. One that heeds it can send again only once the group has delivered something.

## The attempt to break it

In the first version a stuck replica had room for one message. A tester showed that a hundred stuck groups then held enough memory to stop a healthy one, for 19 s on end. They now have room for none.
A second tester flooded 30 stuck boards and healed them in four ways, and every board took edits again.
