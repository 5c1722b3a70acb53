# A shared JSON parser made replicas of a user's app decide differently

## How it showed

A writer put 800 names that collide in Jackson's hash into a board of a deterministic app. Another user's edit was then confirmed by one replica, rejected as `app_failed` by the others, and lost.

Found by the review of `c04ea8f6`.

## Cause

The guard checks a state's JSON inside `apply`, with a static `JsonFactory`. Its table of names throws when too many collide, and that depends on a random seed and on what else the server has parsed.
The example app had the same flaw through `JsonMapper.shared()`.

One more decision depended on a replica's past. A restored replica asked the guard for its holds again, and was refused if the replay log had grown too long since they were granted.

## Fix

The guard and the example parse without a table of names. A server that loads a jar also stops `JsonMapper.shared()` from throwing on collisions, since boards keep the jar that they were made with.
`GuardedState.holdAgain` ignores the length of the log. The built-in apps and the directory were searched for such state too, and have none that affects an outcome.

## Test

`GuardTest.aStateIsNotRefusedBecauseItsNamesCollideInAParser` and `aRestoredReplicaKeepsAHoldThatWasGrantedBeforeTheLogGrewTooLong`, `StockTest.readsNamesThatCollideInAParsersTable`, and `AppJarsTest.theSharedMapperThatAppsUseReadsNamesThatCollide`.

## Cost

An edit in an old log that failed only through such collisions is applied when that log is replayed. Its outcome was never the same in every replay.

## What is left

An app can still make itself nondeterministic, with a default mapper of its own or by recursion that overflows the stack on only some replicas. [apps.md](../../docs/apps.md) warns of both.
