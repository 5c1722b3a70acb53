package tessera.group;

import tessera.base.Encoder;

/** The exchange between a coordinator and a member, on the way to the view of some number. */
sealed interface ChangeMessage extends GroupMessage {
  long number();

  /** Asks a member to wedge. */
  record Propose(long number) implements ChangeMessage {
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
      long number, Point last, boolean installed, QuorumRule.Witness witness, long rosterEpoch)
      implements ChangeMessage {
    static final int TAG = 2;

    static Report of(long number, Transcript transcript, Credentials credentials) {
      Point last = transcript.logged().end();
      return new Report(
          number,
          last,
          transcript.deliveredView().number() == last.view(),
          new QuorumRule.Witness(credentials.trust(), transcript.logged().hasMessages()),
          credentials.roster().epoch());
    }

    @Override
    public void write(Encoder out) {
      last.write(out.number(TAG).number(number));
      witness.write(out.flag(installed));
      out.number(rosterEpoch);
    }
  }

  /** Asks a member whether its report still stands. */
  record Recheck(long number, int round) implements ChangeMessage {
    static final int TAG = 3;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(number).number(round);
    }
  }

  /** It does. */
  record StillWedged(long number, int round) implements ChangeMessage {
    static final int TAG = 4;

    @Override
    public void write(Encoder out) {
      out.number(TAG).number(number).number(round);
    }
  }
}
