package tessera.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.RecoveredName;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/**
 * The directory's record of one board and of the group that replicates it.
 *
 * @param roster the latest roster that the group's members have reported; the group's own is
 *     authoritative
 * @param replicas how many servers should hold the board
 * @param target the servers that the roster is moving to, or empty if no move is in progress
 * @param founding null once the board is founded. Until then the board accepts no edits, so its
 *     group may be abandoned and replaced. Afterwards the board keeps its group permanently
 * @param isClosing whether the board is being purged
 * @param rate the edits a second that the board's sequencer last reported. It is left out for a
 *     quiet board, so that older data keeps its hash
 * @param restoredBytes the heap that the board took when it was restored from a backup, or null
 * @param deleted true if the board has reported that it is deleted and not purged, and otherwise
 *     left out. Only listings heed it, since the board's own mark is authoritative
 * @param regulars the servers that the board returns to, while it has {@linkplain StandInPlanner
 *     stand-ins}. It is otherwise left out
 * @param needsAbsentees true while the board reports that no majority of its roster has the whole
 *     history, and otherwise left out. Its absentees then keep their places
 */
public record BoardEntry(
    String name,
    BoardSettings settings,
    GroupId group,
    Roster roster,
    int replicas,
    List<ServerId> target,
    @Nullable Founding founding,
    boolean isClosing,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer rate,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer restoredBytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean deleted,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<ServerId> regulars,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean needsAbsentees) {
  /**
   * A board with this many edits a second is placed by its load. Others are only counted, because a
   * hot server can pass their tokens away, and then spends little on them.
   */
  public static final int BUSY_RATE = 500;

  /** The smallest roster that outlives the loss of a disk. */
  private static final int SAFE_SIZE = 3;

  /**
   * The data needed to bootstrap the board's group.
   *
   * @param founders the only incarnations that may log the first view. A server that has lost its
   *     disk is a different incarnation, so it cannot found the group a second time
   * @param retainDays how long the board keeps its history. It is left out for the default
   */
  public record Founding(
      List<Member> founders,
      String initJson,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer retainDays) {}

  public BoardEntry {
    if (roster.size() == 0) {
      throw new IllegalArgumentException("a board is on some server");
    }
    target = List.copyOf(target);
  }

  /** Creates the entry of a board whose rate has not been reported. */
  public BoardEntry(
      String name,
      BoardSettings settings,
      GroupId group,
      Roster roster,
      int replicas,
      List<ServerId> target,
      @Nullable Founding founding,
      boolean isClosing) {
    this(
        name, settings, group, roster, replicas, target, founding, isClosing, null, null, null,
        null, null);
  }

  public boolean isNotedDeleted() {
    return deleted != null;
  }

  public int reportedRate() {
    return rate == null ? 0 : rate;
  }

  /** Returns the load that placement attributes to each of the board's replicas. */
  int weight() {
    return reportedRate() >= BUSY_RATE ? reportedRate() : 0;
  }

  /** Returns the heap that placement attributes to each of the board's replicas. */
  int bytes() {
    return restoredBytes == null ? 0 : restoredBytes;
  }

  public boolean isDirectory() {
    return group.equals(DirectoryApp.GROUP);
  }

  /** The servers that the target adds. */
  public List<ServerId> newcomers() {
    return target.isEmpty()
        ? List.of()
        : target.stream().filter(server -> roster.rankOf(server) < 0).toList();
  }

  /** The servers that the target drops. */
  public List<ServerId> leavers() {
    return target.isEmpty()
        ? List.of()
        : roster.servers().stream().filter(server -> !target.contains(server)).toList();
  }

  /** Returns the servers on the roster, followed by those that the target adds. */
  public List<ServerId> involved() {
    return target.isEmpty()
        ? roster.servers()
        : Stream.concat(roster.servers().stream(), newcomers().stream()).toList();
  }

  /** Returns the {@link #involved} servers that hold the board only until a regular is back. */
  public List<ServerId> standIns() {
    return regulars == null
        ? List.of()
        : involved().stream().filter(server -> !isRegular(server)).toList();
  }

  /** Returns the regulars that are off the roster. They keep the history that they had. */
  public List<ServerId> absentees() {
    return regulars == null
        ? List.of()
        : regulars.stream().filter(server -> !roster.contains(server)).toList();
  }

  /** Whether an absentee may have the last copy of some of the history. */
  public boolean isWaitingForHistory() {
    return needsAbsentees != null && !absentees().isEmpty();
  }

  /** Whether the board has stand-ins, and this is one of the servers that it returns to. */
  public boolean isRegular(ServerId server) {
    return regulars != null && regulars.contains(server);
  }

  /** Whether an accepted loss has left the board with too few copies to lose another disk. */
  boolean isExposed() {
    return roster.size() < Math.min(SAFE_SIZE, replicas) && !isClosing;
  }

  /** Whether the board {@link #isExposed}, and no lane of this server holds a copy. */
  public boolean isExposedWithout(ServerId server) {
    return isExposed() && roster.laneOn(server) == null;
  }

  /** Returns the servers that will hold the board once any move in progress has finished. */
  public List<ServerId> intended() {
    return target.isEmpty() ? roster.servers() : target;
  }

  /**
   * Whether a create request with these settings refers to this board, as created or as resized.
   */
  public boolean fits(BoardSettings asked, int format) {
    BoardSettings made = format >= Formats.CREATED_SETTINGS ? settings.asCreated() : settings;
    return asked.equals(settings)
        || asked.equals(made)
        || asked.equals(made.withReplicas(replicas))
        || (!settings.isKnown() && asked.app().equals(settings.app()));
  }

  /**
   * Whether the directory lost this board's entry and gave its name to another board before the
   * entry was recovered. The board is then recorded under a substitute name, which its replicas do
   * not know, and it is read-only.
   */
  public boolean isDisplaced() {
    return isDisplaced(name, group);
  }

  public static boolean isDisplaced(String name, GroupId group) {
    return RecoveredName.mayMatch(name) && name.startsWith(displacedName("", group));
  }

  static String displacedName(String wanted, GroupId group) {
    return RecoveredName.of(group.number(), wanted);
  }

  BoardEntry named(String other) {
    return new BoardEntry(
        other,
        settings,
        group,
        roster,
        replicas,
        target,
        founding,
        isClosing,
        rate,
        restoredBytes,
        deleted,
        regulars,
        needsAbsentees);
  }

  BoardEntry founded() {
    return new BoardEntry(
        name,
        settings,
        group,
        roster,
        replicas,
        target,
        null,
        isClosing,
        rate,
        restoredBytes,
        deleted,
        regulars,
        needsAbsentees);
  }

  BoardEntry boundFor(List<ServerId> servers) {
    return new BoardEntry(
        name,
        settings,
        group,
        roster,
        replicas,
        servers,
        founding,
        isClosing,
        rate,
        restoredBytes,
        deleted,
        regulars,
        needsAbsentees);
  }

  BoardEntry withRegulars(@Nullable List<ServerId> servers) {
    return new BoardEntry(
        name,
        settings,
        group,
        roster,
        replicas,
        target,
        founding,
        isClosing,
        rate,
        restoredBytes,
        deleted,
        servers,
        servers == null ? null : needsAbsentees);
  }

  BoardEntry needingAbsentees(boolean needs) {
    return new BoardEntry(
        name,
        settings,
        group,
        roster,
        replicas,
        target,
        founding,
        isClosing,
        rate,
        restoredBytes,
        deleted,
        regulars,
        needs ? true : null);
  }

  /** Returns the entry with another size. It has no regulars unless it keeps them. */
  BoardEntry resized(int count, boolean keepsRegulars) {
    return new BoardEntry(
        name,
        settings,
        group,
        roster,
        count,
        List.of(),
        founding,
        isClosing,
        rate,
        restoredBytes,
        deleted,
        keepsRegulars ? regulars : null,
        keepsRegulars ? needsAbsentees : null);
  }

  BoardEntry withRate(int editsPerSecond) {
    Integer reported = editsPerSecond > 0 ? editsPerSecond : null;
    return new BoardEntry(
        name,
        settings,
        group,
        roster,
        replicas,
        target,
        founding,
        isClosing,
        reported,
        restoredBytes,
        deleted,
        regulars,
        needsAbsentees);
  }

  BoardEntry withClosing(boolean closing) {
    return new BoardEntry(
        name,
        settings,
        group,
        roster,
        replicas,
        target,
        founding,
        closing,
        rate,
        restoredBytes,
        deleted,
        regulars,
        needsAbsentees);
  }

  BoardEntry notedDeleted(boolean is) {
    return new BoardEntry(
        name,
        settings,
        group,
        roster,
        replicas,
        target,
        founding,
        isClosing,
        rate,
        restoredBytes,
        is ? true : null,
        regulars,
        needsAbsentees);
  }

  boolean isTarget(Roster other) {
    return other.size() == target.size() && target.containsAll(other.servers());
  }

  /**
   * Returns this entry with a newly installed roster. The target is cleared if it has been reached,
   * or if the roster comes from a forced reconfiguration. Of the regulars, that keeps only the
   * absentees, whose history may now be the last.
   */
  BoardEntry at(Roster installed) {
    List<ServerId> kept =
        installed.isOfSameChain(roster) ? regulars : absentees().isEmpty() ? null : absentees();
    List<ServerId> left = isTarget(installed) || installed.isDecreed() ? List.of() : target;
    return new BoardEntry(
        name,
        settings,
        group,
        installed,
        replicas,
        left,
        founding,
        isClosing,
        rate,
        restoredBytes,
        deleted,
        kept,
        kept == null ? null : needsAbsentees);
  }
}
