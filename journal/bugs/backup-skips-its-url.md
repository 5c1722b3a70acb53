# A backup gave up before it had tried its `--url`

## How it showed

With twelve unreachable servers and `--wait 12`, it failed although `--url` answered and every board worked.

Found by the review of `c04ea8f6`.

## Cause

`--url` came after all other servers, at two seconds each.

## Fix

The list of boards is asked of `--url` first, and any other request goes there after two of the board's servers. No request is given up before that.

## Test

`BackupRoutingTest.theEntranceIsAskedHoweverManyServersAreOutOfReach`.

## Cost

None.
