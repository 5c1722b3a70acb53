# A log that restarts as it is set aside

Simulator seed 2148 failed at `f509b86f`. After an accepted loss, a server got an old disk, learned of the new era, and crashed 0.6 ms later. It opened the replica with the new era's roster, replayed the old era's log, and delivered an edit where the new era has its first view.

**The check was wrong.** A replica whose log is declared lost stores the new roster together with that mark, and is set aside in a later step. After a crash between the two it replays its log, takes no message, serves nothing, and is set aside at its first step. `AcceptedLosses` judged the log's order by the roster's era. For such a replica it now takes the log's own, and still requires that the replica never works before it has retired. The simulator's wrapper of a group had also hidden that mark from the boards, since it did not pass `isSuperseded` on.

Our first guess was that the tombstone had outlived the erasure and lent its roster to the log. A build that ignored the tombstone's roster failed with the same digest.

Later in the run an old disk brought that log back, and `InstalledRosters` had forgotten why the server may erase it. It now remembers that whenever a disk goes bad.

With only the simulator changed, the seed passes on that commit. No scenario pins the moment, which lies between two writes of one turn.
