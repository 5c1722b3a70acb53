# A server that woke beside a fenced one served with its votes

## How it showed

It was a known issue. Two paused servers of three were declared lost. One woke and was fenced. When the other woke, it answered stale default reads, and confirmed edits, until it heard of the fence.

## Cause

A fence stopped only its own server's clients. That server's replicas still completed majorities for its peers.

## Options

Silencing a fenced server's replicas would be simplest, but after a restart they could then not be read, and every board of that side would count as stalled in a recovery.
Withholding only their acknowledgements would hang the boards that a stray fenced server leads, since it would still seem alive.

## Fix

A server ends its sessions when it is fenced, so each peer sees the fence in a hello before it gets another vote. The peer refuses clients for as long as the reason holds for its own side (`FencedPeers`). The hello had that flag already, so no format changes.
A read or an edit that ends behind a fence is now `refused` or `unknown`, even if it began before.

## Test

`FenceTest.aServerThatWakesBesideAFencedOneShowsNothingStale` and `aServerThatWakesBesideAFencedOneConfirmsNothing`.

## Cost

A server that is fenced by mistake, or starts with a fence that has been lifted, makes its neighbours refuse clients until it has answered them, which takes up to three seconds. Each edit has one more callback.
