# Datagrams for machines that were off filled the socket, and live servers stopped hearing each other

## How it showed

Of 66 servers on one subnet, 60 lost power. After 45 s, boards that lay wholly on the other six refused every edit as `no_majority` (P9, P52, P108). It took about 40 dead peers, and the usual `net.core.wmem_max` of 208 KiB.

Found by a tester of the core, on real servers in network namespaces.

## Cause

While Linux asks in vain for a machine's hardware address, it keeps the datagrams for it, and charges them to the sender's socket. Heartbeats and hellos for dead peers thus filled the one socket, and all other datagrams waited behind them. A killed process or a firewall never shows this.

## Fix

Whatever a link sends to a peer that has left eight datagrams unanswered, and has then been silent for 2 s, needs the network's consent (`Network.admitsProbe`). The real socket spaces those datagrams so that, if each is held for 3 s, they take half of its buffer (`ProbePacer`). Every silent peer gets an equal share, and the first sign of life ends the limit.
A first version forgot the silence when a link became dormant, and did not help on real servers, since a forwarder asks each dead peer briefly, again and again.

## Test

`ProbePacerTest`, and `FailureDetectorTest.whateverIsSentToAServerThatHasLongBeenSilentNeedsTheNetworksConsent`.

## Cost

With the usual buffer, a healed partition is noticed later if a server has many silent peers: by up to about 30 ms for each. With a `wmem_max` of 8 MiB that is under a millisecond for each.

## The attempt to break it

With 60 of 66 machines off, no edit failed in 60 s, and seven cuts and pauses among the live servers healed within 1.2 s. But a server that restarted meanwhile greeted all its dead peers at once, and filled its socket for up to 6 s.
A peer with which there is no session now gets only three hellos without consent. A restart among several hundred dead peers can still fill the socket once, for the 3 s that Linux holds those.
