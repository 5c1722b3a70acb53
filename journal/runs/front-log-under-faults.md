# The front log under faults

Someone who had not written [the front log](../decisions/front-log.md) tried to break it at `04d030bd`. No confirmed edit went
missing from a board that answered. One limit of time is missed on pinned servers.

Nine HTTP clients made 100 to 200 bookings a second on three boards of three real servers, and recorded each confirmation. After
each fault, every confirmed booking was looked for in its board. Metrics showed that the front log was written and replayed.
The machine was very busy. Each case ran once with polled writes and one lane, and once with the thread and two lanes.

| what was done | the promise | what happened |
| --- | --- | --- |
| `kill -9` of all servers | Nothing is lost. | It held. |
| `front` is zeroed, overwritten by a copy, emptied or deleted everywhere, and all are killed 1 or 2 s later. | The same. | It held. One server had not yet put back both files, and started as damaged. |
| The lanes' segments are emptied everywhere, and all are killed 2 s later. | The same. | It held. |
| `front` is zeroed everywhere, and all are killed 30 ms later. | The boards stop rather than lose edits. | They stopped, in both modes. |
| One killed server gets an older `front`, or none. | Its peers mend it. | It held. |
| All killed servers get an older `front`. | The boards stop. | They did. |
| All disks are filled, and all servers are killed 3 s later and started without room. | Nothing is lost. | It held, but the logs may not have needed a new segment. |
| SIGTERM to all, `verify` and `salvage` on a copy, and a start. The unpinned servers got a third lane. | A whole copy is sound, and neither command changes it. | It held. A copy without `front` is reported as damaged. |
| From `7e778559` to this build and back, with kills (pinned only). | There is a way back until `upgrade finalize`. | It held. Until then `front` has only a lock and empty marks. |

Bad sectors, moves, watches and high rates were not tried.

## A frozen file system

| | polled writes | the thread |
| --- | ---: | ---: |
| a freeze of 5 s: the longest edit through that server | 4.9 s, and reads got 503 | 0.33 s |
| the longest through the other servers | 0.64 s | 0.32 s |
| `stalled-disk` on three pinned servers at 1,000 edits/s, where 2 s are allowed | 12.0 s | 0.5 s, on Java 17 |

`io_submit` waits for the thaw on the lane's thread. Peers take the lane for paused, but the gateway still answers pings, so clients
stay. Using the thread everywhere would cure it, and give up what polling gains. Polling stays, since only `--cpus` turns it on.

## Files that are overwritten in place

Polled writes mostly did not notice zeros or an older copy in `front`, and went on confirming. The harm passes once the lanes name
later writes, which should take up to 300 ms. Kills 150, 300 and 500 ms later found no board stopped. A sooner one leaves a gap, which
is reported as damage.

## A filter that is believed twice

With `-Dtessera.front=true`, `ClosedPortTest`'s first filter case fails on one seed of 60, and without it on none. The trace shows a
server that suspects its three keepers in turn for 70 s, and they suspect it. `HeartbeatMonitor` believes a closed port once in each
session, so these links must keep getting new ones. Why they do was not traced. Nothing points to the log, apart from its timing.

## The changed tests

- `firstSegmentWith` also searched the front log's files, so it need not have waited, and could return one of those. The salvage
  case then damaged the wrong file. Its later batch could also lie in the other lane. Both are mended, and its assertions are unchanged.
- The half of `FrontLogTest`'s crash test in which the write unit grows ended at any damage, without a check of the other lanes.
  It now excuses damage only after a run on a grown unit, and checks the rest. It is still weaker than the test from before the split,
  by the known issue of that unit.
