package tessera.group;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;

/**
 * Where a replica stands, told to its roster whenever that changes and to each new incarnation.
 * This one message is the invitation to a wiped server, the poll before a view change, the news of
 * a cut, and the request to join. It holds no position, so a working group never sends it.
 *
 * @param configuration the roster, and the next one that the replica has logged or intends
 * @param workingView the view that the replica has logged and is not wedged in, or 0
 * @param workingIn that view's first entry, unless an {@link Update} has left it out
 * @param lastView the view of its last entry
 * @param isPressed somebody waits for the replica, and it waits for a view
 */
record Standing(
    Configuration configuration,
    long promise,
    Mood mood,
    long workingView,
    Entry.@Nullable ViewStart workingIn,
    long lastView,
    QuorumRule.Witness witness,
    Reach reach,
    boolean isPressed)
    implements GroupMessage {
  static final int TAG = 0;

  /** The rosters and incarnations that the standings of one message have spelled out so far. */
  record Names(Glossary<Configuration> configurations, Glossary<Member> members) {
    Names() {
      this(new Glossary<>(), new Glossary<>());
    }

    private void write(Configuration configuration, Encoder out) {
      configurations.write(configuration, out, Configuration::write);
    }

    private void write(Entry.ViewStart start, Encoder out) {
      out.number(start.position()).number(start.previousView()).number(start.viewNumber());
      out.list(start.view().members(), (member, to) -> members.write(member, to, Member::write));
      write(start.view().configuration(), out);
    }

    private Configuration readConfiguration(Decoder in) {
      return configurations.read(in, Configuration::read);
    }

    private Entry.ViewStart readViewStart(Decoder in) {
      return new Entry.ViewStart(
          in.number(),
          in.number(),
          new View(
              in.number(),
              in.list(from -> members.read(from, Member::read)),
              readConfiguration(in)));
    }
  }

  /** What a replica thinks should happen. */
  enum Mood {
    /** It holds the token, and a majority is behind it. */
    SEQUENCING,
    /** Its sequencer is well, and it reaches enough members to take the token itself. */
    CONTENT,
    /** Its sequencer is well, but it reaches too few of the others to take over. */
    SECLUDED,
    /** It is taking part in a view change that is still under way. */
    CHANGING,
    /** It would welcome a view change. */
    SEEKING,
    /** It is seeking, and has caught up with a view that it is not in. */
    READY_TO_JOIN;

    boolean isSatisfied() {
      return this == SEQUENCING || this == CONTENT || this == SECLUDED;
    }

    boolean isSeeking() {
      return this == SEEKING || this == READY_TO_JOIN;
    }
  }

  /** Asks for a standing that may have been sent before there was anyone to take it. */
  record Query() implements GroupMessage {
    static final int TAG = 20;

    @Override
    public void write(Encoder out) {
      out.number(TAG);
    }
  }

  /**
   * A standing without its roster and its view, which are nine tenths of it. Every member tells
   * every other several in each view change, and one server's failure brings thousands of those.
   */
  record Update(
      long promise,
      Mood mood,
      long workingView,
      long lastView,
      QuorumRule.Witness witness,
      Reach reach,
      boolean isPressed)
      implements GroupMessage {
    static final int TAG = 21;

    static Update read(Decoder in) {
      return new Update(
          in.number(),
          in.choice(MOODS),
          in.number(),
          in.number(),
          QuorumRule.Witness.read(in),
          in.choice(REACHES),
          in.flag());
    }

    Standing appliedTo(Standing last) {
      return new Standing(
          last.configuration(),
          promise,
          mood,
          workingView,
          workingView == last.workingView() ? last.workingIn() : null,
          lastView,
          witness,
          reach,
          isPressed);
    }

    @Override
    public void write(Encoder out) {
      witness.write(
          out.number(TAG).number(promise).choice(mood).number(workingView).number(lastView));
      out.choice(reach).flag(isPressed);
    }
  }

  private static final Mood[] MOODS = Mood.values();
  private static final Reach[] REACHES = Reach.values();

  static Standing read(Decoder in, Names names) {
    Configuration configuration = names.readConfiguration(in);
    long promise = in.number();
    Mood mood = in.choice(MOODS);
    Entry.ViewStart start = in.flag() ? names.readViewStart(in) : null;
    return new Standing(
        configuration,
        promise,
        mood,
        start == null ? 0 : start.viewNumber(),
        start,
        in.number(),
        QuorumRule.Witness.read(in),
        in.choice(REACHES),
        in.flag());
  }

  /** What is assumed of a replica that has not spoken yet. */
  static Standing unheard(Roster roster) {
    return blank(Configuration.of(roster), 0, Mood.CHANGING, 0);
  }

  /** What is said to a server that one has no more to do with. */
  static Standing parted(Configuration configuration, long promise, long lastView) {
    return blank(configuration, promise, Mood.SEEKING, lastView);
  }

  private static Standing blank(
      Configuration configuration, long promise, Mood mood, long lastView) {
    return new Standing(
        configuration,
        promise,
        mood,
        0,
        null,
        lastView,
        new QuorumRule.Witness(Trust.NONE, true),
        Reach.NO_MAJORITY,
        false);
  }

  Roster roster() {
    return configuration.installed();
  }

  Update asUpdate() {
    return new Update(promise, mood, workingView, lastView, witness, reach, isPressed);
  }

  @Override
  public void write(Encoder out) {
    write(out, new Names());
  }

  @Override
  public void write(Encoder out, Names names) {
    names.write(configuration, out.number(TAG));
    out.number(promise).choice(mood).flag(workingIn != null);
    if (workingIn != null) {
      names.write(workingIn, out);
    }
    witness.write(out.number(lastView));
    out.choice(reach).flag(isPressed);
  }
}
