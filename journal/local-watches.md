# A local watch on a server that may have been replaced

A 15-minute torture saw a server accept a `local` watch just after its restart, and end it without an event. It had
been replaced while it was down, but its disk, replica and mirror alike, still had it on the roster. The contract
wants `invalid`.

**Tried first: wait 500 ms.** That is right only if the news comes in time, and it broke two scenarios that need a
replica which is still catching up to take the watch, so that the watcher hears `stalled` or `ended`.

**Chosen: wait for whichever catches up first, the replica or the mirror.** Either then knows a roster of this life
(promise 6). So a member takes the watch with the directory down, and one whose group is out of reach takes it on the
directory's word. A server that reaches neither cannot tell, and answers `refused`. The watches that come together share
one barrier. The torture's exception for former members with old disks is gone.

**Left.** A server that was cut off or paused, and not restarted, still takes the watch, shows what it has, and ends it
when it hears. Its watchers must be served on a minority side, and it has no sign that it was away for long enough.
