# A server that was far behind refused boards that had their majority

## How it showed

On starved machines a server refused a working board's edits for up to 14 s, which breaks P52 and the torture's REFUSALS_END. If another server was told to stop or was drained
meanwhile, edits failed, which breaks P114 and P102. After a power loss on slow machines, edits are refused for tens of seconds. Nothing was lost.

Found by runs of the torture, before `c04ea8f6`.

## Cause

A server that its peers found far behind sent its clients elsewhere for as long as that lasted, since whatever it forwards waits in the same backlog ([why](../decisions/slow-servers.md)).
A hand-over or a drain is just what puts a server behind.

## Fix

It refuses for at most 2 s, in which the clients that can follow `try` have gone, and then forwards the edits of the others (`ClientRedirector`). It does so again only after it has kept up for 5 s.
It refuses nothing while a server is being drained, or while a server that it monitors is stopping or slow. A restarted server that reports that it is ready, and then falls behind, therefore no longer fails the next hand-over.

## Test

`SlowServerTest.itDoesNotRefuseABoardThatHasItsMajorityForOverThreeSeconds`, `itGetsTheEditsOfClientsThatStayConfirmed`, `itRefusesNothingWhileAnotherServerHandsOver` and `itRefusesNothingWhileAnotherServerIsBeingDrained`.

## Cost

A client that comes to such a server after those 2 s waits for a forwarded edit, at worst until its timeout, where it used to be sent elsewhere at once.

## What is left

After a power loss the time goes into starting the JVMs, reading the logs and forming the views, and a server can forward nothing before it has read its log. That needs more speed, and none was sought.
`CollapseTest.aFleetThatHasLostPowerIsReadyWithinFiveSecondsOfItsReturn` is expected to fail.

A server does not learn of the stop of one that it does not monitor, and so may still use its 2 s then.

## The attempt to break it

A torture of a drain and four stops on a starved machine kept HAND_OVER. It broke CALM_DRAIN once, for an edit with a timeout under 200 ms, and REFUSALS_END twice:
a server took 10 s to start and read its log, and was then far behind, so its 2 s followed the refusals of its start. The look at every server for each edit happens only within those 2 s.
