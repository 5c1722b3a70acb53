# Two callers of `ok-to-stop` were both told yes

## How it showed

Two scripts asked about different members of one board, and then stopped its majority.

The project's documents admitted it, and a review of them listed it as a bug.

## Cause

An answer left no trace, and a server counted until it had its signal.

## Fix

Before a yes, the servers' processes are claimed at a majority of the directory's members for 35 s, and other callers do not count them (`StopClaims`).

| option | verdict |
| --- | --- |
| A lease in the directory's state | It needs a replicated clock, and a change of the directory for each question. |
| A mark on the server that is to stop | A paused server does not get it, and counts again when it wakes. |
| **Claims in the members' memory** | Chosen. A claim names a process, so a restart ends it and a rolling restart never waits. |

## Cost

A caller who gets a yes and stops nothing holds up others for 35 s, so a monitor should not poll this. Claims need format 12.

At first a claim was forgotten if most of the directory restarted within that time (`MaintenanceTest.aYesOutlivesARestartOfTheDirectorysMembers`). Now the claimed process gets it too, and reports itself as stopping. That leaves a process which was silent at the yes, and wakes within 30 s after most members have restarted.

## Test

`MaintenanceTest.twoCallersAreNotBothAllowedToStopAMajority`, and the two tests after it.
