package tessera.group.message;

import tessera.base.Encoder;

/** A message between a coordinator and a member during the change to the view {@link #number}. */
public sealed interface ViewChangeMessage extends GroupMessage {
  long number();

  /** Asks a member to wedge, and to log these admissions with its promise. */
  record Propose(long number, Admissions admissions) implements ViewChangeMessage {
    static final int TAG = 1;

    @Override
    public void write(Encoder out) {
      admissions.write(out.number(TAG).number(number));
    }
  }

  /**
   * Reports that the member's promise is on disk and that its log ends at {@code last}.
   *
   * @param installed whether the member knows that the view of {@code last} was installed
   * @param rosterEpoch the epoch of the latest roster that the member knows to be installed
   * @param admissions all that the member has logged, including the proposal's
   */
  record Report(
      long number,
      Viewstamp last,
      boolean installed,
      QuorumRule.Voter voter,
      long rosterEpoch,
      Admissions admissions)
      implements ViewChangeMessage {
    static final int TAG = 2;

    @Override
    public void write(Encoder out) {
      last.write(out.number(TAG).number(number));
      voter.write(out.flag(installed));
      admissions.write(out.number(rosterEpoch));
    }
  }

  /**
   * Asks a member whether its report is still valid.
   *
   * @param carriedOut the admissions of logs that the view is about to carry out. The member may
   *     never see the view, and must still know that their predecessors may have been supplanted
   */
  record Recheck(long number, int round, Admissions carriedOut) implements ViewChangeMessage {
    static final int TAG = 3;

    @Override
    public void write(Encoder out) {
      carriedOut.write(out.number(TAG).number(number).number(round));
    }
  }

  /** Answers a {@link Recheck}: the member's report is still valid. */
  record StillWedged(long number, int round) implements ViewChangeMessage {
    static final int TAG = 4;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(number).number(round);
    }
  }
}
