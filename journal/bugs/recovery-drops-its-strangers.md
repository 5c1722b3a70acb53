# A recovery of the directory ended without the servers that it had to wait for

## How it showed

An independent test of suspected losses paused the server that had taken `accept-loss`. The recovery ended without `unlisted-servers`, a board on forgotten servers was 404, and was made again. A second test reached the same end through a race that the known issues had listed.

## Cause

Only the asked server had the names, and told the directory afterwards. The recovery did not wait for that server if it had no record of it. `AwaitServers` and `EndRecovery` also replaced the whole list by one from a mirror that could be behind. A second recovery dropped all names but `unlisted-servers`.

## Fix

The survivors log the names with their promise, before the era begins, and the era's first change carries them (`RecordId`). The directory rejects a list or an end that comes before that change, or that lacks an awaited server without a record. A new era keeps such names.

Carrying the names in `ForceDirectory` would have put them on one survivor, and any of them may record the id.

## Test

`UnlistedServersTest.theWaitOutlastsTheServerThatTookTheCommand`, `RecoveryRulesTest.noListOrEndThatWasMadeWithoutAStrangerDropsIt`, both of which fail without the fix. The random `DirectoryLoss` now pauses the asked server and checks the wait too, but 360 seeds did not catch the old code, because some other server nearly always remembers the asked one.

The reproduction of the race waited for a moment at which the survivor's log lacked the name. There is none now, so it was rerun without that step.
