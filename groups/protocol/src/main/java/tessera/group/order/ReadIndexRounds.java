package tessera.group.order;

import java.util.ArrayDeque;
import tessera.group.message.OrderingMessage;
import tessera.group.peer.ViewMembers;
import tessera.group.store.GroupLog;

/**
 * Makes reads linearizable without a clock. A majority that is not wedged, asked after the read
 * arrived, shows that no later view had been installed, and one of them holds each entry that was
 * safe. So the read waits for the furthest of their last positions.
 *
 * <p>That position may never become safe, if full disks keep the others from logging it. So a read
 * also goes ahead once too few members are left that could have made a later position safe.
 *
 * <p>A round is named by the latest barrier that it serves. One is under way at a time, and serves
 * all that came during the one before.
 */
final class ReadIndexRounds {
  private record ReadIndex(long round, long position) {}

  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final ReadBarriers barriers;
  private final long[] askedRound;
  private final long[] owedRound;
  private final long[] answeredRound;
  private final long[] answeredLast;
  private final ArrayDeque<ReadIndex> vouched = new ArrayDeque<>(0);
  private boolean wasAsked;
  private long round;
  private int answersNeeded;
  private long furthest;

  ReadIndexRounds(ViewMembers viewMembers, GroupLog groupLog, ReadBarriers barriers) {
    this.viewMembers = viewMembers;
    this.groupLog = groupLog;
    this.barriers = barriers;
    this.askedRound = new long[viewMembers.count()];
    this.owedRound = new long[viewMembers.count()];
    this.answeredRound = new long[viewMembers.count()];
    this.answeredLast = new long[viewMembers.count()];
  }

  void onHowFar(int memberIndex, OrderingMessage.ReadIndexRequest question) {
    owedRound[memberIndex] = question.round();
    wasAsked = true;
  }

  void onThisFar(int memberIndex, OrderingMessage.ReadIndexReply answer) {
    answeredRound[memberIndex] = answer.round();
    answeredLast[memberIndex] = answer.last();
    if (answer.round() == round && answersNeeded > 0) {
      count(memberIndex, answer.last());
    }
  }

  /** Follows delivery. */
  void step() {
    if (answersNeeded == 0 && barriers.latest() > round) {
      round = barriers.latest();
      answersNeeded = viewMembers.majority();
      count(viewMembers.own(), groupLog.last());
    }
    while (round > 0 && !vouched.isEmpty() && isDeliveredFor(vouched.getFirst())) {
      barriers.passThrough(vouched.removeFirst().round());
    }
  }

  boolean owes(int memberIndex) {
    return (wasAsked && owedRound[memberIndex] != 0)
        || (answersNeeded > 0 && askedRound[memberIndex] < round);
  }

  OrderingMessage take(int memberIndex) {
    if (owedRound[memberIndex] != 0) {
      var answer =
          new OrderingMessage.ReadIndexReply(
              viewMembers.viewNumber(), owedRound[memberIndex], groupLog.last());
      owedRound[memberIndex] = 0;
      return answer;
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
      vouched.add(new ReadIndex(round, furthest));
    }
  }
}
