# Two processes of one name took a peer's session from each other for ever

## How it showed

A second server was started with a running one's name while the directory was down, and the two could not reach each other. Once the first had been out of reach for a second,
each peer began about nine sessions a second with one or the other, until the directory was back. Each new session takes that server out of the views that it shares with the peer.

Found by a reviewer who tried to break [an earlier fix](successor-shut-out-for-good.md#the-attempt-to-break-it).

## Cause

A peer admits a rival if the incumbent is silent for a second, and kept that verdict. Since a displaced process [may ask again](successor-shut-out-for-good.md), the rival was then admitted each time without a question to the incumbent.

## Fix

A verdict is dropped when a session begins (`DuplicateNameDetector`). The rival is now told that the name is taken, and stops.

## Test

`NamesakeTest.twoThatHaveDisplacedEachOtherRepeatedlyLeaveOneThatWorks`.

## Cost

None.
