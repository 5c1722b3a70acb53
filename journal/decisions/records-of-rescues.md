# A command keeps its own record of a rescue

**Decision:** `vouch`, `accept-loss`, `adopt`, `remove` and `delete` sync a record on the operator's machine before they send their request. **Status:** still holds.

## The problem

These actions must work when a server has no peer, or when disks are full, so they may start with their audit record on one disk. `ReplicatedAuditLogTest.theRecordOfARescueOutlivesAnyOneDisk` loses that disk, and the record with it.

## The options

| Option | Result |
| --- | --- |
| Refuse until a second server has the record. | A sole survivor could never be rescued. If all reserves were full, no deletion could free a disk, and no backup could save it. |
| Refuse a request that does not say that its sender has kept a record. | Programs that follow the documents would fail in an emergency, for the sake of a record. |
| Match the command's record with the server's by action and time. | A repeated command would hide the lost record of its first run. |
| **Keep a record with an id, and send the id along.** | `tessera audit` shows it only if no server's record names it. |

## What is left

A program that sends a rescue over HTTP has no second disk that Tessera could write. Nor has a backup beside full disks, whose record needs one disk only once the peers' reserves are used up or out of reach.

That is [an assumption](../../docs/promises.md#operators). A peer that is slow looks like one that is gone, so a longer wait than the second would only move the limit.

The `backup` command keeps no record besides its file. Backups run unattended and often, so those records would pile up. And a narrow token that sent a new id with each request would get a record for each, where a minute's requests now share one.
