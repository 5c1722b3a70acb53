# The shipped files could revoke a token only by a restart

## How it showed

Neither the settings nor the container files named a policy. Found by an independent review of the documents.

## Cause

A missing file prevents a start, so the option was left out.

## Fix

The archive has an empty policy, which the settings name. Compose mounts a folder, and Kubernetes a ConfigMap that the manifest does not define, since applying it again would undo every revocation. Treating a missing file as empty was rejected, because a lost mount would then revive revoked tokens.

## Test

`OptionDefaultsTest`, and `release/containers/check`, which revokes a token on running servers.
