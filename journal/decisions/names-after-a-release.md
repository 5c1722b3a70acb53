# What was renamed after 7e778559, and why `ServerId` was not

**Decision.** `StabilityTracker` became `SafeTracker`, and `control` was divided. `ServerId` keeps its name. This holds.

- `StabilityTracker` computed what is *safe*, so a reader learned the wrong word from it.
- `control` had 47 classes. They fell into four layers without a cycle, once one method had moved to `OpenCommand`: `fleet`, `survey`, `recovery` and `admin`. The plan had three, but commands and recovery both need the surveys.
- `Formats.OLDEST_WRITTEN` also meant "format 11" in stored records and in boards' digests, so raising it would have made old and new replicas disagree. That meaning is now `FIRST_VERSIONED`, which never changes.

`ServerId` names a lane, and the plan was to call it `LaneId`. But it is also in the released interface of the group library: in `GroupServer.open`, `Roster` and `View`, and in the documented example. Every program on that library would stop compiling, and would gain nothing, since its servers have no lanes. A record cannot be given a second name, either.

The confusion between a lane and its host is better ended from the other side, by a `HostId` for the code that means a host.
