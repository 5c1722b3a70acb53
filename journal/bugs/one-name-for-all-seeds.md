# One name for all seeds founded several clusters

## How it showed

Every server had one seed, a host name with an address for each server. A new server got its own address first, took itself for the sole seed, and never joined. `init` then founded a second cluster on it.

## Cause

Only a name's first address was used. And [a sole seed](sole-seed-cannot-found.md) was recognised once, at the start, so a name whose addresses appear one by one stayed this server's own for good.

## Options

- **Refuse a name with several addresses.** That refuses `localhost` and every host with both IPv4 and IPv6, and cannot see addresses that appear later.
- **Treat each address as a seed.** A server joins only if most seeds name one cluster or are known to it. Nine new servers behind a name with three old ones would then never join. A host with two addresses would also count twice.
- **Greet every address, and count the name once.** This was chosen. The name speaks through an address of the cluster that most of its servers name.

## Fix

`SeedResolver` looks every seed's name up each second until the server has a cluster, and twice a minute after that. The JVM's own cache of 30 s is cut to one. Addresses of a family that the socket cannot send to are left out.

A founding cannot demand an answer from every address, since a name often lists machines that have yet to start. If the name is the only seed, it needs most of its hosts, and three if there are as many. Hosts are counted in the larger of the two families.
A server founds a cluster alone only if every usable address is its own. The directory begins on the servers that have answered, up to nine.

## Test

`OneNameForAllSeedsTest` and `SeedResolverTest`.

## What is left

While a name has only this server's address, it is a sole seed's name in every way, and `init` founds a cluster there. So does `init` on a majority of empty servers that is cut off from the rest. [A pin](../decisions/pinning-the-cluster.md) prevents both.

Every server behind the name greets all the others, so such a name suits tens of servers, and not hundreds.
