package tessera.group.order;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tessera.group.message.OrderingMessage;
import tessera.group.peer.ViewMembers;
import tessera.group.state.DivergenceDetector;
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
 * <p>A member that reaches no majority delegates its round to the sequencer, like a follower's read
 * in Raft. The sequencer completes a round of its own and grants the position that it has then
 * delivered. Refusing such reads would not do, because a client may reach no better member.
 *
 * <p>Only one round is in progress at a time, and it serves all the barriers and delegations that
 * arrived during the previous one. Rounds are numbered from 1 in each view, since a replica never
 * returns to a view that it has left.
 */
final class ReadIndexRounds {
  private record ReadIndex(long round, long barrier, long position) {}

  private static final int NOBODY = -1;

  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final ReadBarriers barriers;
  private final DivergenceDetector divergenceDetector;
  private final long[] askedRound;
  private final long[] roundToAnswer;
  private final long[] answeredRound;
  private final long[] answeredLast;
  private final ArrayDeque<ReadIndex> confirmed = new ArrayDeque<>(0);
  private @Nullable DelegatedReads delegatedHere;
  private long round;
  private long roundBarrier;

  /** The member to which the current round is delegated, or {@link #NOBODY}. */
  private int delegate = NOBODY;

  private boolean isDelegationSent;
  private int answersNeeded;
  private long furthest;

  ReadIndexRounds(
      ViewMembers viewMembers,
      GroupLog groupLog,
      ReadBarriers barriers,
      DivergenceDetector divergenceDetector) {
    this.divergenceDetector = divergenceDetector;
    this.viewMembers = viewMembers;
    this.groupLog = groupLog;
    this.barriers = barriers;
    this.askedRound = new long[viewMembers.count()];
    this.roundToAnswer = new long[viewMembers.count()];
    this.answeredRound = new long[viewMembers.count()];
    this.answeredLast = new long[viewMembers.count()];
  }

  void onMessage(int memberIndex, OrderingMessage message) {
    if (message instanceof OrderingMessage.ReadIndexRequest request) {
      onRequest(memberIndex, request);
    } else if (message instanceof OrderingMessage.ReadIndexReply reply) {
      onReply(memberIndex, reply);
    } else if (message instanceof OrderingMessage.ReadIndexDelegation delegation) {
      onDelegation(memberIndex, delegation);
    } else if (message instanceof OrderingMessage.ReadIndexGrant grant) {
      onGrant(grant);
    }
  }

  private void onRequest(int memberIndex, OrderingMessage.ReadIndexRequest request) {
    roundToAnswer[memberIndex] = request.round();
  }

  private void onReply(int memberIndex, OrderingMessage.ReadIndexReply reply) {
    if (reply.delivered() >= groupLog.deliveredPosition()) {
      // An idle group sends no acknowledgements, so nothing else may compare its last delivery.
      divergenceDetector.onPeerDigest(reply.delivered(), reply.digest());
    }
    answeredRound[memberIndex] = reply.round();
    answeredLast[memberIndex] = reply.last();
    if (reply.round() == round && answersNeeded > 0) {
      count(memberIndex, reply.last());
    }
  }

  private void onDelegation(int memberIndex, OrderingMessage.ReadIndexDelegation delegation) {
    if (delegatedHere == null) {
      delegatedHere = new DelegatedReads(viewMembers.count());
    }
    delegatedHere.add(memberIndex, delegation, round + 1);
  }

  private void onGrant(OrderingMessage.ReadIndexGrant grant) {
    if (grant.round() == round && answersNeeded > 0) {
      confirm(grant.position());
    }
  }

  /**
   * Starts a round if one is needed, and releases the reads that may proceed. It is called after
   * delivery.
   */
  void step() {
    if (answersNeeded == 0 && isRoundNeeded()) {
      round++;
      roundBarrier = Math.max(roundBarrier, barriers.latest());
      answersNeeded = viewMembers.majority();
      count(viewMembers.own(), groupLog.last());
    }
    if (answersNeeded > 0 && !viewMembers.hasMajorityPresent()) {
      delegateTo(groupLog.sequencer());
    }
    while (round > 0 && !confirmed.isEmpty() && isDeliveredFor(confirmed.getFirst())) {
      ReadIndex completed = confirmed.removeFirst();
      barriers.passThrough(completed.barrier());
      if (delegatedHere != null) {
        delegatedHere.onCompleted(completed.round());
      }
    }
  }

  /** Whether the last step left nothing to do until the next barrier or message. */
  boolean isIdle() {
    boolean isIdle = answersNeeded == 0 && confirmed.isEmpty();
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      isIdle &= !hasPendingFor(memberIndex);
    }
    return isIdle;
  }

  private boolean isRoundNeeded() {
    return barriers.latest() > roundBarrier
        || (delegatedHere != null && delegatedHere.needsRoundAfter(round));
  }

  /** Delegates the round again if the token has moved, since the former holder may be lost. */
  private void delegateTo(int sequencer) {
    if (delegate != sequencer) {
      delegate = sequencer;
      isDelegationSent = false;
    }
  }

  /** Returns the highest position whose delivery a read is waiting for, or 0. */
  long awaitedPosition() {
    return confirmed.isEmpty() ? 0 : confirmed.getLast().position();
  }

  boolean hasPendingFor(int memberIndex) {
    return roundToAnswer[memberIndex] != 0
        || (answersNeeded > 0 && askedRound[memberIndex] < round)
        || (memberIndex == delegate && !isDelegationSent)
        || (delegatedHere != null && delegatedHere.hasGrantFor(memberIndex));
  }

  OrderingMessage take(int memberIndex) {
    if (roundToAnswer[memberIndex] != 0) {
      var reply =
          new OrderingMessage.ReadIndexReply(
              viewMembers.viewNumber(),
              roundToAnswer[memberIndex],
              groupLog.last(),
              divergenceDetector.comparablePosition(),
              divergenceDetector.deliveredDigest());
      roundToAnswer[memberIndex] = 0;
      return reply;
    }
    if (delegatedHere != null && delegatedHere.hasGrantFor(memberIndex)) {
      return new OrderingMessage.ReadIndexGrant(
          viewMembers.viewNumber(),
          delegatedHere.takeGrant(memberIndex),
          groupLog.deliveredPosition());
    }
    if (memberIndex == delegate && !isDelegationSent) {
      isDelegationSent = true;
      return new OrderingMessage.ReadIndexDelegation(viewMembers.viewNumber(), round);
    }
    askedRound[memberIndex] = round;
    return new OrderingMessage.ReadIndexRequest(viewMembers.viewNumber(), round);
  }

  private boolean isDeliveredFor(ReadIndex reads) {
    // A majority of a swap's new roster may have missed a later view that has kept the old one.
    if (viewMembers.isSwap() && groupLog.deliveredView().number() != viewMembers.viewNumber()) {
      return false;
    }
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
      confirm(furthest);
    }
  }

  private void confirm(long position) {
    confirmed.add(new ReadIndex(round, roundBarrier, position));
    answersNeeded = 0;
    delegate = NOBODY;
  }
}
