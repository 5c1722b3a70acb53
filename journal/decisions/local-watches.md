# When a restarted server may accept a local watch

**Decision:** A restarted server accepts a `local` watch only after its replica or its copy of the directory has caught
up, because it may have been replaced while it was down. **Commit:** `4a601e8`. **Status:** still holds.

**The problem.** A `local` watch streams a board's edits from the replica on the server that is asked. In a 15-minute
fault test (`torture`), a server accepted one just after its restart, and then ended it without any event. The server
had been replaced while it was down, but both its replica and its copy of the directory (its *mirror*) still listed it
on the board's roster. The API requires the answer `invalid`.

**Tried first: wait 500 ms.** That is right only if the news comes in time, and it broke two scenarios that need a
replica which is still catching up to take the watch, so that the watcher hears `stalled` or `ended`.

**Chosen: wait for whichever catches up first, the replica or the mirror.** Either then knows a roster of this life
(promise 6). So a member takes the watch with the directory down, and one whose group is out of reach takes it on the
directory's word. A server that reaches neither cannot tell, and answers `refused`. The watches that come together share
one barrier. The torture's exception for former members with old disks is gone.

**Left.** A server that was cut off or paused, and not restarted, still takes the watch, shows what it has, and ends it
when it hears. Its watchers must be served on a minority side, and it has no sign that it was away for long enough.
