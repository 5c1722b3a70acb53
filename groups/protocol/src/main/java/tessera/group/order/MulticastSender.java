package tessera.group.order;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import tessera.group.message.Multicast;
import tessera.group.message.OrderingMessage;
import tessera.group.message.PrefixSummary;
import tessera.group.peer.ViewMembers;
import tessera.group.store.PendingMulticasts;

/**
 * Multicasts a member's own messages to its view. It keeps a cursor for each member, not a queue: a
 * member so slow that a message is delivered before its turn fetches that one from a log.
 *
 * <p>A bulky message goes straight to every member, which spares the sequencer's link. A small one
 * goes to the sequencer alone, which sends it on with its position: no member could log it sooner.
 *
 * <p>Exactly once, without a table of duplicates: each copy for the sequencer names one turn with
 * the token, and is ordered in that turn or never. A sender that logs the start of a new turn sees
 * in its own log which messages the earlier turns took, and offers the rest again.
 */
final class MulticastSender {
  private final ViewMembers viewMembers;
  private final PendingMulticasts pendingMulticasts;
  private final int batchBytes;
  private final long[] sentSeq;
  private int sequencer;
  private long tokenPosition;

  MulticastSender(ViewMembers viewMembers, PendingMulticasts pendingMulticasts, int batchBytes) {
    this.viewMembers = viewMembers;
    this.pendingMulticasts = pendingMulticasts;
    this.batchBytes = batchBytes;
    this.sentSeq = new long[viewMembers.count()];
  }

  /** A turn with the token has begun, and the turns before it took the messages up to a seq. */
  void onTurn(PrefixSummary logged, long orderedSeq) {
    sequencer = logged.sequencer();
    tokenPosition = logged.tokenPosition();
    for (int memberIndex = 0; memberIndex < sentSeq.length; memberIndex++) {
      sentSeq[memberIndex] =
          memberIndex == sequencer ? orderedSeq : Math.max(sentSeq[memberIndex], orderedSeq);
    }
  }

  /** The sequencer's own messages travel with their order instead. */
  boolean owes(int memberIndex) {
    return sequencer != viewMembers.own()
        && (memberIndex == sequencer
            ? hasUnsent(memberIndex)
            : pendingMulticasts.hasBulkyAfter(sentSeq[memberIndex]));
  }

  boolean hasUnsent(int memberIndex) {
    return !pendingMulticasts.isEmpty() && sentSeq[memberIndex] < pendingMulticasts.lastSeq();
  }

  /** The next run of messages for a seat, which may be this member's own. */
  OrderingMessage.Data take(int memberIndex) {
    var run = new ArrayList<Multicast>();
    long seq = Math.max(sentSeq[memberIndex], pendingMulticasts.firstSeq() - 1);
    for (int bytes = 0; seq < pendingMulticasts.lastSeq() && bytes < batchBytes; ) {
      Multicast message = requireNonNull(pendingMulticasts.find(++seq));
      if (memberIndex == sequencer || message.isBulky()) {
        run.add(message);
        bytes += message.weight();
      }
    }
    sentSeq[memberIndex] = seq;
    return new OrderingMessage.Data(
        viewMembers.viewNumber(), memberIndex == sequencer ? tokenPosition : 0, run);
  }
}
