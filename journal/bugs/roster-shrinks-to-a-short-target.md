# Bug: a roster of three shrank to two

In seed 70063317 a recovered directory grew again while only two servers were up, so its target had two servers. The group had already added the first target's newcomer when that target was replaced by one with another.
The planner then added the second newcomer, and removed the first, which left two copies where there had been three. Nothing was lost, but a roster of two [does not bear an old disk](../decisions/restart-beside-a-dead-server.md).

A target that is smaller than both the roster and the wanted size now moves nothing, and is cancelled at the next review (`ShortTargetTest`).
A review in an older log that met exactly this state would be replayed as that cancellation. The state lasted for one step of a roster change, so it got no rule of its own.
