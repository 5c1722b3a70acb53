package tessera.group.message;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.group.api.Configuration;
import tessera.group.api.Roster;
import tessera.group.api.View;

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
public record MemberStatus(
    Configuration configuration,
    long promise,
    Activity activity,
    long workingView,
    LogEntry.@Nullable ViewStart workingIn,
    long lastView,
    QuorumRule.Voter voter,
    QuorumReachability reachability,
    boolean isPressed)
    implements GroupMessage {
  static final int TAG = 0;

  /** The rosters and incarnations that the standings of one message have spelled out so far. */
  record InternTables(InternTable<Configuration> configurations, InternTable<Member> members) {
    InternTables() {
      this(new InternTable<>(), new InternTable<>());
    }

    private void write(Configuration configuration, Encoder out) {
      configurations.write(configuration, out, Configuration::write);
    }

    private void write(LogEntry.ViewStart start, Encoder out) {
      out.number(start.position()).number(start.previousView()).number(start.viewNumber());
      out.list(start.view().members(), (member, to) -> members.write(member, to, Member::write));
      write(start.view().configuration(), out);
    }

    private Configuration readConfiguration(Decoder in) {
      return configurations.read(in, Configuration::read);
    }

    private LogEntry.ViewStart readViewStart(Decoder in) {
      return new LogEntry.ViewStart(
          in.number(),
          in.number(),
          new View(
              in.number(),
              in.list(from -> members.read(from, Member::read)),
              readConfiguration(in)));
    }
  }

  /** What a replica thinks should happen. */
  public enum Activity {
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

    public boolean isSatisfied() {
      return this == SEQUENCING || this == CONTENT || this == SECLUDED;
    }

    public boolean isSeeking() {
      return this == SEEKING || this == READY_TO_JOIN;
    }
  }

  /** Asks for a standing that may have been sent before there was anyone to take it. */
  public record Query() implements GroupMessage {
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
  public record Update(
      long promise,
      Activity activity,
      long workingView,
      long lastView,
      QuorumRule.Voter voter,
      QuorumReachability reachability,
      boolean isPressed)
      implements GroupMessage {
    static final int TAG = 21;

    static Update read(Decoder in) {
      return new Update(
          in.number(),
          in.choice(MOODS),
          in.number(),
          in.number(),
          QuorumRule.Voter.read(in),
          in.choice(REACHES),
          in.flag());
    }

    public MemberStatus appliedTo(MemberStatus last) {
      return new MemberStatus(
          last.configuration(),
          promise,
          activity,
          workingView,
          workingView == last.workingView() ? last.workingIn() : null,
          lastView,
          voter,
          reachability,
          isPressed);
    }

    @Override
    public void write(Encoder out) {
      voter.write(
          out.number(TAG).number(promise).choice(activity).number(workingView).number(lastView));
      out.choice(reachability).flag(isPressed);
    }
  }

  private static final Activity[] MOODS = Activity.values();
  private static final QuorumReachability[] REACHES = QuorumReachability.values();

  static MemberStatus read(Decoder in, InternTables tables) {
    Configuration configuration = tables.readConfiguration(in);
    long promise = in.number();
    Activity activity = in.choice(MOODS);
    LogEntry.ViewStart start = in.flag() ? tables.readViewStart(in) : null;
    return new MemberStatus(
        configuration,
        promise,
        activity,
        start == null ? 0 : start.viewNumber(),
        start,
        in.number(),
        QuorumRule.Voter.read(in),
        in.choice(REACHES),
        in.flag());
  }

  /** What is assumed of a replica that has not spoken yet. */
  public static MemberStatus unheard(Roster roster) {
    return blank(Configuration.of(roster), 0, Activity.CHANGING, 0);
  }

  /** What is said to a server that one has no more to do with. */
  public static MemberStatus parted(Configuration configuration, long promise, long lastView) {
    return blank(configuration, promise, Activity.SEEKING, lastView);
  }

  private static MemberStatus blank(
      Configuration configuration, long promise, Activity activity, long lastView) {
    return new MemberStatus(
        configuration,
        promise,
        activity,
        0,
        null,
        lastView,
        new QuorumRule.Voter(LogTrust.NONE, true),
        QuorumReachability.NO_MAJORITY,
        false);
  }

  public Roster roster() {
    return configuration.installed();
  }

  public Update asUpdate() {
    return new Update(promise, activity, workingView, lastView, voter, reachability, isPressed);
  }

  @Override
  public void write(Encoder out) {
    write(out, new InternTables());
  }

  @Override
  public void write(Encoder out, InternTables tables) {
    tables.write(configuration, out.number(TAG));
    out.number(promise).choice(activity).flag(workingIn != null);
    if (workingIn != null) {
      tables.write(workingIn, out);
    }
    voter.write(out.number(lastView));
    out.choice(reachability).flag(isPressed);
  }
}
