package tessera.group.order;

import java.util.ArrayDeque;
import tessera.group.message.OrderingMessage;
import tessera.group.peer.ViewMembers;
import tessera.group.store.GroupLog;

/**
 * Makes reads linearizable without a clock, like Raft's read index, but at any member. After a read
 * arrives, the member asks the others for their last log positions. Answers from a majority that is
 * not wedged show that no later view had been installed, and every entry that was safe is held by
 * at least one member of that majority. So the read waits until the highest of their positions is
 * delivered here.
 *
 * <p>That position may never become safe, if full disks keep the other members from logging it. So
 * a read also proceeds once the members that might hold an undelivered entry are too few to have
 * made it safe.
 *
 * <p>A round is identified by the newest barrier that it serves. Only one round is in progress at a
 * time, and it serves all the barriers that arrived during the previous one.
 */
final class ReadIndexRounds {
  private record ReadIndex(long round, long position) {}

  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final ReadBarriers barriers;
  private final long[] askedRound;
  private final long[] roundToAnswer;
  private final long[] answeredRound;
  private final long[] answeredLast;
  private final ArrayDeque<ReadIndex> confirmed = new ArrayDeque<>(0);
  private boolean wasAsked;
  private long round;
  private int answersNeeded;
  private long furthest;

  ReadIndexRounds(ViewMembers viewMembers, GroupLog groupLog, ReadBarriers barriers) {
    this.viewMembers = viewMembers;
    this.groupLog = groupLog;
    this.barriers = barriers;
    this.askedRound = new long[viewMembers.count()];
    this.roundToAnswer = new long[viewMembers.count()];
    this.answeredRound = new long[viewMembers.count()];
    this.answeredLast = new long[viewMembers.count()];
  }

  void onRequest(int memberIndex, OrderingMessage.ReadIndexRequest request) {
    roundToAnswer[memberIndex] = request.round();
    wasAsked = true;
  }

  void onReply(int memberIndex, OrderingMessage.ReadIndexReply reply) {
    answeredRound[memberIndex] = reply.round();
    answeredLast[memberIndex] = reply.last();
    if (reply.round() == round && answersNeeded > 0) {
      count(memberIndex, reply.last());
    }
  }

  /**
   * Starts a round if one is needed, and releases the reads that may proceed. It is called after
   * delivery.
   */
  void step() {
    if (answersNeeded == 0 && barriers.latest() > round) {
      round = barriers.latest();
      answersNeeded = viewMembers.majority();
      count(viewMembers.own(), groupLog.last());
    }
    while (round > 0 && !confirmed.isEmpty() && isDeliveredFor(confirmed.getFirst())) {
      barriers.passThrough(confirmed.removeFirst().round());
    }
  }

  /** Returns the highest position whose delivery a read is waiting for, or 0. */
  long awaitedPosition() {
    return confirmed.isEmpty() ? 0 : confirmed.getLast().position();
  }

  boolean hasPendingFor(int memberIndex) {
    return (wasAsked && roundToAnswer[memberIndex] != 0)
        || (answersNeeded > 0 && askedRound[memberIndex] < round);
  }

  OrderingMessage take(int memberIndex) {
    if (roundToAnswer[memberIndex] != 0) {
      var reply =
          new OrderingMessage.ReadIndexReply(
              viewMembers.viewNumber(), roundToAnswer[memberIndex], groupLog.last());
      roundToAnswer[memberIndex] = 0;
      return reply;
    }
    askedRound[memberIndex] = round;
    return new OrderingMessage.ReadIndexRequest(viewMembers.viewNumber(), round);
  }

  private boolean isDeliveredFor(ReadIndex reads) {
    long delivered = groupLog.deliveredPosition();
    int mayHoldMore =
        viewMembers.where(
            memberIndex ->
                answeredRound[memberIndex] < reads.round()
                    || answeredLast[memberIndex] > delivered);
    return reads.position() <= delivered || !viewMembers.isMajority(mayHoldMore);
  }

  private void count(int memberIndex, long last) {
    furthest = Math.max(furthest, last);
    if (viewMembers.votes(memberIndex) && --answersNeeded == 0) {
      confirmed.add(new ReadIndex(round, furthest));
    }
  }
}
