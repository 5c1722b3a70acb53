# Answers for a dead server kept their room for ever

**Found by** an independent test of the room for copies.

**How it showed.** A server without replicas forwarded a read of eight boards of 11 MB, and was killed while the answers were on their way.
Forty seconds later a member still had 44 MB queued for it. The idle fleet now refused a read of six boards that it had served before.

**Cause.** Queued answers are dropped when the failure detector calls their peer gone, but a server did not monitor those that only call it.
That used to block one lane's queues. Since all lanes share one room for copies, it took room from the whole server.

**Fix.** `BackloggedPeers` monitors a peer while a stream of answers or events to it stays over 64 KiB, so the usual verdict frees the queue.

A reading of the code found the same mistake on the receiving side. A server that was only paused kept the start of a dropped answer, and its room, until that stream carried another message.
The sender now follows such an answer with an `Unsubscribe` of feed 0, which every release ignores. A sender of format 11 or earlier does not.

**Cost.** A peer with a backlog gets heartbeats. The room stays taken for about 17 s after a death.

**Test.** `AbsentReaderTest` for the sender, and `RpcStreamsTest.aPeerThatWasOnlyPausedKeepsNoRoomForAMessageThatWasDropped` for the receiver.
