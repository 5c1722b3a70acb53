# A retired secret worked through a removed server

## How it showed

An independent test of the operator's tools removed a server between the second and third step of a rotation, and left it running. `tessera secrets` said that every server held the same secrets, but a token of the retired secret deleted a board through the removed one.

## Cause

`secrets` asks the servers of `/v1/cluster`, which leaves out removed ones. A removed server still forwards requests, and its peers obey it as long as they accept the secret that it signs with.

## Fix

A removed server accepts only tokens of the secret that it signs with. If that secret is retired, its links end too. It answers its other secrets' tokens with 503, so that clients ask another server.

Two other fixes were rejected. If `secrets` asked removed servers, it would have to wait for ever for those that are off, or take their silence for proof. If a removed server refused everything, a `remove` or `undrain` that is sent through that server would fail.

## Tests

`RemovedServerSecretTest`.

## Cost

During a rotation, a removed server refuses some valid tokens.
