# A server stopped for a namesake that was gone

## How it showed

A server was cut off for some seconds while a second one was started under its name by mistake, and stopped again. When the first came back, it stopped too, and nobody had the name. This was a known limit, which a review of the known issues classed as a crash.

## Cause

A process stopped as soon as any mirror that was ahead of its own listed another under its name, whether or not that one still ran.

## Fix

A peer no longer tells a process to stop if the directory has the holder of its name as down. A process that sees another registered claims the name as a new one would (`NameClaim`). It stops if the holder refutes that or answers, and registers again if the holder stays silent for 15 s. That is longer than a new process waits, so that a rightful successor can restart. It is not ready meanwhile.

No quorum rule changes. The groups already keep a replaced process out until it may return as it would after a restart (`two-processes.pml`, in which no process ever stops).

## Cost

A replaced machine that wakes while its successor has been down for over 15 s takes the name back, as it would have after a restart. The successor then refuses to start until that machine is stopped.

A process still stops at once if its successor has its own advertised address, because nothing could then keep the two from taking the name in turn.

## Tests

`BorrowedNameTest`, and the random fault `REPLACEMENT`.
