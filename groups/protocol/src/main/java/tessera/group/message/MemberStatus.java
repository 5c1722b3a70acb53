package tessera.group.message;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.group.api.Configuration;
import tessera.group.api.Roster;
import tessera.group.api.View;

/**
 * The membership state of a replica. The replica sends it to its roster whenever it changes, and to
 * each new incarnation of a peer. This one message invites a wiped server, serves as the pre-vote
 * before a view change, announces a cut, and requests to join. It contains no log position, so a
 * group in a stable view never sends it.
 *
 * @param configuration the roster, and the next roster that the replica has logged or plans
 * @param workingView the view that the replica has logged and is not wedged in, or 0
 * @param workingIn the first entry of that view, unless an {@link Update} omitted it
 * @param admissions those that a member must take over to enter that view. They come with {@code
 *     workingIn}
 * @param lastView the view of the replica's last entry
 * @param isHighPriority whether the replica needs a view with high priority, because a request is
 *     waiting for it
 * @param holdsLeavers see {@link tessera.group.api.Group#holdLeavers}
 * @param lacksMemory whether the replica has stopped delivering until its server has more memory
 * @param lacksDisk whether its disk has no room for what the replica has to fetch
 */
public record MemberStatus(
    Configuration configuration,
    long promise,
    Activity activity,
    long workingView,
    LogEntry.@Nullable ViewStart workingIn,
    Admissions admissions,
    long lastView,
    QuorumRule.Voter voter,
    QuorumReachability reachability,
    boolean isHighPriority,
    boolean holdsLeavers,
    boolean lacksMemory,
    boolean lacksDisk)
    implements GroupMessage {
  static final int TAG = 0;

  /** The configurations and members that the statuses in one batch have written in full so far. */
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
      out.number(start.view().eraBeganMillis()).number(start.view().certainProgress());
      out.flag(start.view().isOfFormat8());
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
              readConfiguration(in),
              in.number(),
              in.number(),
              in.flag()));
    }
  }

  /** What a replica is doing, and whether it wants a view change. */
  public enum Activity {
    /** The replica holds the token, and a majority follows it. */
    SEQUENCING,
    /**
     * Its sequencer is healthy, and the replica reaches enough members to take the token itself.
     */
    CONTENT,
    /** Its sequencer is healthy, but the replica reaches too few members to take over. */
    SECLUDED,
    /** The replica is taking part in a view change that is in progress. */
    CHANGING,
    /** The replica wants a view change. */
    SEEKING,
    /** The replica wants a view change, and has caught up with a view that it is not in. */
    READY_TO_JOIN;

    public boolean isSatisfied() {
      return this == SEQUENCING || this == CONTENT || this == SECLUDED;
    }

    public boolean isSeeking() {
      return this == SEEKING || this == READY_TO_JOIN;
    }
  }

  /** Asks a peer to resend its status, which may have arrived before the local replica existed. */
  public record Query() implements GroupMessage {
    static final int TAG = 20;

    @Override
    public void write(Encoder out) {
      out.number(TAG);
    }
  }

  /**
   * A status without the roster and the view, which make up nine tenths of its size. In a view
   * change every member sends several statuses to every other member, and the failure of one server
   * causes thousands of view changes.
   */
  public record Update(
      long promise,
      Activity activity,
      long workingView,
      long lastView,
      QuorumRule.Voter voter,
      QuorumReachability reachability,
      boolean isHighPriority,
      boolean holdsLeavers,
      boolean lacksMemory,
      boolean lacksDisk)
      implements GroupMessage {
    static final int TAG = 21;

    static Update read(Decoder in) {
      return new Update(
          in.number(),
          in.choice(ACTIVITIES),
          in.number(),
          in.number(),
          QuorumRule.Voter.read(in),
          in.choice(REACHABILITIES),
          in.flag(),
          in.flag(),
          in.flag(),
          in.flag());
    }

    public MemberStatus appliedTo(MemberStatus last) {
      return new MemberStatus(
          last.configuration(),
          promise,
          activity,
          workingView,
          workingView == last.workingView() ? last.workingIn() : null,
          workingView == last.workingView() ? last.admissions() : Admissions.NONE,
          lastView,
          voter,
          reachability,
          isHighPriority,
          holdsLeavers,
          lacksMemory,
          lacksDisk);
    }

    @Override
    public void write(Encoder out) {
      voter.write(
          out.number(TAG).number(promise).choice(activity).number(workingView).number(lastView));
      out.choice(reachability)
          .flag(isHighPriority)
          .flag(holdsLeavers)
          .flag(lacksMemory)
          .flag(lacksDisk);
    }
  }

  private static final Activity[] ACTIVITIES = Activity.values();
  private static final QuorumReachability[] REACHABILITIES = QuorumReachability.values();

  static MemberStatus read(Decoder in, InternTables tables) {
    Configuration configuration = tables.readConfiguration(in);
    long promise = in.number();
    Activity activity = in.choice(ACTIVITIES);
    LogEntry.ViewStart start = in.flag() ? tables.readViewStart(in) : null;
    return new MemberStatus(
        configuration,
        promise,
        activity,
        start == null ? 0 : start.viewNumber(),
        start,
        start == null ? Admissions.NONE : Admissions.read(in),
        in.number(),
        QuorumRule.Voter.read(in),
        in.choice(REACHABILITIES),
        in.flag(),
        in.flag(),
        in.flag(),
        in.flag());
  }

  /** Returns the status that is assumed for a replica that has not sent one yet. */
  public static MemberStatus unheard(Roster roster) {
    return blank(Configuration.of(roster), 0, Activity.CHANGING, 0);
  }

  /** Returns the status that is sent to a server that is no longer a peer. */
  public static MemberStatus forFormerPeer(
      Configuration configuration, long promise, long lastView) {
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
        Admissions.NONE,
        lastView,
        new QuorumRule.Voter(LogTrust.NONE, true, Standing.UNKNOWN),
        QuorumReachability.NO_MAJORITY,
        false,
        false,
        false,
        false);
  }

  public Roster roster() {
    return configuration.installed();
  }

  public MemberStatus withLackOfMemory(boolean lacks) {
    return new MemberStatus(
        configuration,
        promise,
        activity,
        workingView,
        workingIn,
        admissions,
        lastView,
        voter,
        reachability,
        isHighPriority,
        holdsLeavers,
        lacks,
        lacksDisk);
  }

  public Update asUpdate() {
    return new Update(
        promise,
        activity,
        workingView,
        lastView,
        voter,
        reachability,
        isHighPriority,
        holdsLeavers,
        lacksMemory,
        lacksDisk);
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
      admissions.write(out);
    }
    voter.write(out.number(lastView));
    out.choice(reachability)
        .flag(isHighPriority)
        .flag(holdsLeavers)
        .flag(lacksMemory)
        .flag(lacksDisk);
  }
}
