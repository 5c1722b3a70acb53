# A cached roster called history gone, and refused edits for good

## How it showed

An independent test of a fleet of 68 servers asked through a server that was no keeper. After a resize it answered 410 for edits that the new members had. After two drains it refused all edits, because the one member that it still knew had a full disk.

## Cause

A cached roster was renewed only after a refusal as `catching_up` or `no_majority`.

## Fix

Every failure passes through `BoardResolver.onFailed`. Before a 410 it asks a keeper for the roster, and tries any new members. After any other refusal or an unknown outcome it renews an entry that is over 2 s old.

## Test

`CachedRosterTest`.

## Cost

A 410 through a server without the board or the whole directory takes one more round trip, and is 503 while no keeper answers.
