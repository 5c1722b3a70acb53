# No backup could be made while a listed address refused the token

## How it showed

A dead server's address went to a server of another cluster, which had a secret of its own. Every board worked, yet every backup failed, and blamed the token. Nothing was lost.

Found by a tester of the operator's tools, on real servers.

## Cause

`HttpCluster` took a 401 or 403 from any address as final.

## Fix

Only the server that `--url` names can refuse the token for good. After a refusal by any other, the request goes to the next server, as after any failure. `restore` shares this code.

## Test

`BackupRoutingTest.aListedAddressThatRefusesTheTokenIsPassedOver`.

## Cost

None.

## The attempt to break it

On real servers, backups passed over ten kinds of stranger, which answered 401, 403, 404, 500, redirects, or 200 with junk.
