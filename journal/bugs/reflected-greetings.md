What this entry leaves open is now prevented by [pinning the cluster](../decisions/pinning-the-cluster.md).

# Reflected greetings kept a wiped server out, or let `init` found a second cluster

## How it showed

The network sent a wiped seed's datagrams back to it for a few seconds. It then never rejoined. If `init` ran meanwhile, it founded a cluster of one, and answered 404 for boards that exist.

Found by the review of `c04ea8f6`.

## Cause

A server took its own greeting as proof that the greeted address was its own, and never greeted that seed again. Its list of seeds collapsed to one server.
A greeting that was redirected to another seed had the same effect on two.

## Fix

`SeedProber` keeps greeting a seed while it seems to be this server under another address, or the same server as another seed, and a real answer replaces a reflection.
A founding needs a different server at each seed address. A sole seed must be listed by the address that it advertises, because nobody else can confirm an alias. The `server` command lists it so if the alias names its own socket.

## Test

`WhichClusterTest`: `aWipedSeedWhoseGreetingsAreReflectedFoundsNothingAndRejoins`, `aServerThatTakesItselfForItsSoleSeedFoundsNothingAndRejoins` and `twoWipedSeedsDoNotTakeEachOtherForTheThird`.

## Cost

A server that is listed by an alias sends itself a hello every 2 s. `init` refuses a list that names one server twice, and a sole seed that is listed only by an address behind NAT.

## What is left

A network that cuts off every server with data, and delivers a wiped seed's greetings to as many other *empty* servers as there are seeds, can still let `init` found a cluster on those.
`WhichClusterTest.initChangesNothingIfGreetingsAreRedirectedToOtherEmptyServers` is expected to fail. New seeds that are listed by their addresses in front of a NAT exchange exactly the same datagrams, and P88 demands a founding there.

Once the network heals, the old cluster [reclaims its seed](wiped-seeds.md), which stops (`aSeedThatInitFoundedAClusterOnThroughRedirectedGreetingsStops`). It [takes the other servers of that founding with it](wrong-cluster-reclaims-the-seeds.md).

## The attempt to break it

A sole seed that was listed as `localhost` [could no longer found a cluster](sole-seed-cannot-found.md); that is fixed. The redirection under "What is left" was reproduced.
The spare servers of such a founding went on answering 404 after the network had healed; that is fixed.
