# A server that is far behind refuses boards that have their majority (open)

## How it showed

On starved machines a server refused a working board's edits for up to 14 s, which breaks the torture's REFUSALS_END. If another server is told to stop
meanwhile, edits can fail, which breaks HAND_OVER. After a power loss on slow machines, edits are refused for tens of seconds. The client libraries go to other
servers, and nothing is lost.

## Cause

A server that its peers find far behind sends its clients elsewhere, since whatever it forwards would wait in the same backlog ([why](slow-servers.md)). After a
power loss the time goes into starting the JVMs, reading the logs and forming the views.

## Fix

None yet, and none was tried. The first could forward edits instead, and refuse only those that time out. The second needs more speed.

## Test

`SlowServerTest.itDoesNotRefuseABoardThatHasItsMajorityForOverThreeSeconds` and `CollapseTest.aFleetThatHasLostPowerIsReadyWithinFiveSecondsOfItsReturn` are
expected to fail.

## Cost

None.
