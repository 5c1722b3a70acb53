package tessera.group;

import java.util.ArrayDeque;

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
final class ReadRounds {
  private record Vouched(long round, long position) {}

  private final Seats seats;
  private final Transcript transcript;
  private final Barriers barriers;
  private final long[] askedRound;
  private final long[] owedRound;
  private final long[] answeredRound;
  private final long[] answeredLast;
  private final ArrayDeque<Vouched> vouched = new ArrayDeque<>(0);
  private boolean wasAsked;
  private long round;
  private int answersNeeded;
  private long furthest;

  ReadRounds(Seats seats, Transcript transcript, Barriers barriers) {
    this.seats = seats;
    this.transcript = transcript;
    this.barriers = barriers;
    this.askedRound = new long[seats.count()];
    this.owedRound = new long[seats.count()];
    this.answeredRound = new long[seats.count()];
    this.answeredLast = new long[seats.count()];
  }

  void onHowFar(int seat, ViewMessage.HowFar question) {
    owedRound[seat] = question.round();
    wasAsked = true;
  }

  void onThisFar(int seat, ViewMessage.ThisFar answer) {
    answeredRound[seat] = answer.round();
    answeredLast[seat] = answer.last();
    if (answer.round() == round && answersNeeded > 0) {
      count(seat, answer.last());
    }
  }

  /** Follows delivery. */
  void step() {
    if (answersNeeded == 0 && barriers.latest() > round) {
      round = barriers.latest();
      answersNeeded = seats.majority();
      count(seats.own(), transcript.last());
    }
    while (round > 0 && !vouched.isEmpty() && isDeliveredFor(vouched.getFirst())) {
      barriers.passThrough(vouched.removeFirst().round());
    }
  }

  boolean owes(int seat) {
    return (wasAsked && owedRound[seat] != 0) || (answersNeeded > 0 && askedRound[seat] < round);
  }

  ViewMessage take(int seat) {
    if (owedRound[seat] != 0) {
      var answer = new ViewMessage.ThisFar(seats.viewNumber(), owedRound[seat], transcript.last());
      owedRound[seat] = 0;
      return answer;
    }
    askedRound[seat] = round;
    return new ViewMessage.HowFar(seats.viewNumber(), round);
  }

  private boolean isDeliveredFor(Vouched reads) {
    long delivered = transcript.deliveredPosition();
    int mayHoldMore =
        seats.where(seat -> answeredRound[seat] < reads.round() || answeredLast[seat] > delivered);
    return reads.position() <= delivered || !seats.isMajority(mayHoldMore);
  }

  private void count(int seat, long last) {
    furthest = Math.max(furthest, last);
    if (seats.votes(seat) && --answersNeeded == 0) {
      vouched.add(new Vouched(round, furthest));
    }
  }
}
