# A server with a full disk kept a retired secret valid

## How it showed

After all three steps of a rotation, a server whose disk was full still confirmed edits for the old secret's tokens. It then could not start.

Found by the review of `c04ea8f6`.

## Cause

`SecretRotation` rewrote the file `owner` before it updated the tokens, so a failed or stalled write stopped every later step. An unusable `F.next` or `F.previous` did the same, and so did a stuck protocol thread.

## Fix

`owner` is written on a thread of its own, and retried. A step that drops a secret waits for nothing; another waits 3 s at most. If the write fails, the stale file is deleted, and a server starts without one. A running server ignores an unusable file beside the secret, with a warning.
While the secret file itself is unreadable, or empty because it is being overwritten, the server keeps the secrets that it has, but still drops the one whose `F.previous` is deleted.

## Test

`SecretRotationFaultsTest`.

## Cost

While `owner` is missing, a wrong `--name` or secret is found only later, by the log or by the peers.

## What is left

A server cannot learn a new secret from a file that it cannot read. `tessera secrets` then shows it lagging at the first step.

## The attempt to break it

The handling of an unusable secret file was read against each step of a rotation, and nothing was found. It was not tried beyond its test.
