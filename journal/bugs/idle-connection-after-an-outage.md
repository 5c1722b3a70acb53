# For a minute after a zone's return, single edits waited 2.1 s

## How it showed

Among 99 real servers, a zone returned after 90 s. From 5 s after that, and for nearly a minute, about one edit a second waited between 2.1 and 2.2 s, each on another board. Nothing like it had happened before the return, and no server logged such an edit.

We first suspected the changes of the rosters, but the simulator showed no such wait. It has no TCP.

## Cause

A server pings a WebSocket after 45 s of quiet, for the sake of proxies. A connection that was idle during the cut therefore had an unacknowledged ping, which the server's kernel repeated at doubling intervals. After the return, the client's edit arrived and was applied, but its answer waited behind that ping. With two plain sockets and a cut of 30 s, an answer took 22 s.

The Java client's other sessions heard that server well. So the client took it for late and not for dead, and gave it a whole attempt of 2 s. Each session paid that once for each of its connections to the zone.

## Fix

When a connection is given up after 10 s of silence, and no other has heard its server either, the client counts an outage of that server. A connection that has heard nothing since then is replaced before it is used.

The TypeScript client shares no such knowledge among connections, and leaves a silent one within a few hundred milliseconds.

## Test

`LateServerTest.aConnectionThatWasIdleThroughAnOutageIsNotTakenForIt`.
