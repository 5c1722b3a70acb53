package tessera.group.message;

import tessera.base.Encoder;

/** The exchange between a coordinator and a member, on the way to the view of some number. */
public sealed interface ViewChangeMessage extends GroupMessage {
  long number();

  /** Asks a member to wedge. */
  record Propose(long number) implements ViewChangeMessage {
    static final int TAG = 1;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(number);
    }
  }

  /**
   * The member's promise is on disk, and its log ends at {@code last}.
   *
   * @param installed whether it knows that the view of {@code last} was installed
   * @param rosterEpoch of the latest roster that it knows to be installed
   */
  record Report(
      long number, Viewstamp last, boolean installed, QuorumRule.Voter voter, long rosterEpoch)
      implements ViewChangeMessage {
    static final int TAG = 2;

    @Override
    public void write(Encoder out) {
      last.write(out.number(TAG).number(number));
      voter.write(out.flag(installed));
      out.number(rosterEpoch);
    }
  }

  /** Asks a member whether its report still stands. */
  record Recheck(long number, int round) implements ViewChangeMessage {
    static final int TAG = 3;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(number).number(round);
    }
  }

  /** It does. */
  record StillWedged(long number, int round) implements ViewChangeMessage {
    static final int TAG = 4;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(number).number(round);
    }
  }
}
