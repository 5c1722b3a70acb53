package tessera.group.order;

import static java.util.Objects.requireNonNull;
import static tessera.group.peer.Cursor.SENT_SEQ;

import java.util.ArrayList;
import tessera.group.message.Multicast;
import tessera.group.message.OrderingMessage;
import tessera.group.message.PrefixSummary;
import tessera.group.peer.ViewMembers;
import tessera.group.store.PendingMulticasts;

/**
 * Sends a member's own messages to its view. It keeps a cursor for each recipient instead of a
 * queue. If a recipient is so slow that a message is delivered here before it is sent there, that
 * recipient fetches the message from a log.
 *
 * <p>A large message goes directly to every member, which saves bandwidth on the sequencer's link.
 * A small message goes only to the sequencer, which forwards it with its position. No member could
 * have logged it sooner anyway.
 *
 * <p>A message is ordered exactly once, without a table of duplicates. A <em>token term</em> lasts
 * from the start of the view or a token pass until the next, and is identified by the position of
 * that entry. Each copy that is sent to the sequencer names one term, and is ordered in that term
 * or never. When a sender logs the start of a new term, its own log shows which of its messages the
 * earlier terms ordered, and it offers the rest again.
 */
final class MulticastSender {
  private final ViewMembers viewMembers;
  private final PendingMulticasts pendingMulticasts;
  private final int batchBytes;
  private int sequencer;
  private long tokenPosition;

  MulticastSender(ViewMembers viewMembers, PendingMulticasts pendingMulticasts, int batchBytes) {
    this.viewMembers = viewMembers;
    this.pendingMulticasts = pendingMulticasts;
    this.batchBytes = batchBytes;
  }

  /**
   * Starts a new token term. The earlier terms ordered this member's messages up to {@code
   * orderedSeq}.
   */
  void onTokenTerm(PrefixSummary logged, long orderedSeq) {
    sequencer = logged.sequencer();
    tokenPosition = logged.tokenPosition();
    viewMembers.set(sequencer, SENT_SEQ, orderedSeq);
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      viewMembers.raise(memberIndex, SENT_SEQ, orderedSeq);
    }
  }

  /**
   * Whether there are messages to send to the member. It is false on the sequencer, whose own
   * messages are sent together with their positions.
   */
  boolean hasPendingFor(int memberIndex) {
    return sequencer != viewMembers.own()
        && (memberIndex == sequencer
            ? hasUnsent(memberIndex)
            : pendingMulticasts.hasBulkyAfter(viewMembers.get(memberIndex, SENT_SEQ)));
  }

  private boolean hasUnsent(int memberIndex) {
    return !pendingMulticasts.isEmpty()
        && viewMembers.get(memberIndex, SENT_SEQ) < pendingMulticasts.lastSeq();
  }

  /** Returns the next batch of messages for a member. */
  OrderingMessage.Data take(int memberIndex) {
    var run = new ArrayList<Multicast>();
    long seq = Math.max(viewMembers.get(memberIndex, SENT_SEQ), pendingMulticasts.firstSeq() - 1);
    for (int bytes = 0; seq < pendingMulticasts.lastSeq() && bytes < batchBytes; ) {
      Multicast message = requireNonNull(pendingMulticasts.find(++seq));
      if (memberIndex == sequencer || message.isBulky()) {
        run.add(message);
        bytes += message.weight();
      }
    }
    viewMembers.set(memberIndex, SENT_SEQ, seq);
    return new OrderingMessage.Data(
        viewMembers.viewNumber(), memberIndex == sequencer ? tokenPosition : 0, run);
  }
}
