# A server was ready while it refused every user

## How it showed

A reading of the code found that a server which starts while its identity provider is down says that it is ready. A rolling restart would then go on until no server accepted the provider's tokens.

## Cause

Readiness asked only the replicas.

## Fix

`/readyz` fails until the provider's keys have been fetched once, and each such probe may start another fetch.

## Tests

`ProbesTest.aServerThatStartsWhileItsIdentityProviderIsDownIsNotReady`.

## Cost

If all servers restart while the provider is down, a load balancer sends them nothing, although tokens of the cluster's own secret would work. Those still work on the servers' own addresses.
