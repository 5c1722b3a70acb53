package tessera.directory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.group.api.GroupId;

/**
 * Selects the directory entries that one server needs, and tracks which of them it has yet to be
 * sent. These are its own boards and the directory's, the servers of those boards, the keepers, and
 * the servers that it may have to monitor. While any board has too few copies after an accepted
 * loss, one such board is among them too, because a server with a new disk is not ready until then.
 * So is each such board whose copy on this server was declared lost.
 *
 * <p>The excerpt of lane 0 covers all lanes of its server, because it feeds the others.
 *
 * <p>Once an entry has been sent, every change to it is sent for as long as the stream lasts. The
 * server therefore keeps hearing about a board that it has left, and none of its entries stays
 * stale.
 */
public final class ExcerptFilter {
  /** The excerpt includes this many servers whose numbers follow the server's own. */
  public static final int SUCCESSORS = 8;

  private final ServerId server;
  private final DirectoryMirror mirror;
  private final Set<GroupId> groups = new HashSet<>();
  private final Set<ServerId> servers = new HashSet<>();
  private final Set<GroupId> changedGroups = new LinkedHashSet<>();
  private final Set<ServerId> changedServers = new LinkedHashSet<>();

  /** The era in which the stream's latest full excerpt was sent, or -1 if none has been. */
  private int era = -1;

  public ExcerptFilter(ServerId server, DirectoryMirror mirror) {
    this.server = server;
    this.mirror = mirror;
  }

  public void onPositionChanged(FleetPosition position) {
    if (servers.contains(position.id())) {
      changedServers.add(position.id());
    }
  }

  /** Notes that a board has changed or has been removed. */
  public void onBoardChanged(BoardEntry board) {
    if (concerns(board) || groups.contains(board.group())) {
      include(board.group());
    }
  }

  public void include(GroupId group) {
    groups.add(group);
    changedGroups.add(group);
  }

  /** Whether the next excerpt will contain more than a new {@code seq}. */
  public boolean hasNews() {
    return needsFirst() || !changedGroups.isEmpty() || !changedServers.isEmpty();
  }

  /** Makes the next excerpt a full one. */
  public void startOver() {
    era = -1;
  }

  /** The next event of the server's feed. The mirror must be whole, or be that of its lane 0. */
  public Event.Snapshot next() {
    Directory whole = mirror.directory();
    boolean isFirst = needsFirst();
    era = whole.eraNumber();
    if (isFirst) {
      changedGroups.addAll(
          groups.stream().sorted(Comparator.comparingInt(GroupId::number)).toList());
      servers.clear();
      whole.boards().stream().filter(this::concerns).map(BoardEntry::group).forEach(this::include);
    }
    whole
        .firstExposedWithout(server)
        .map(BoardEntry::group)
        .filter(group -> !groups.contains(group))
        .ifPresent(this::include);
    var boards = new ArrayList<BoardEntry>();
    var orphans = new ArrayList<DirectoryExcerpt.Orphan>();
    for (GroupId group : changedGroups) {
      BoardEntry board = whole.boardOf(group);
      if (board != null) {
        boards.add(board);
        board.involved().forEach(this::includeServer);
        board.absentees().forEach(this::includeServer);
        board.roster().lost().forEach(this::includeServer); // They may have another side of it.
      } else if (whole.isOrphan(group)) {
        boolean mayReturn = whole.isWrittenOff(group);
        orphans.add(
            new DirectoryExcerpt.Orphan(
                group, whole.wasDeleted(group), mayReturn, whole.sealedEraOf(group)));
        if (!mayReturn) {
          groups.remove(group);
        }
      }
    }
    includeRequiredServers(whole);
    List<FleetPosition> positions =
        changedServers.stream().map(whole::position).filter(Objects::nonNull).toList();
    changedGroups.clear();
    changedServers.clear();
    return new DirectoryExcerpt(whole.header(), whole.apps(), positions, orphans, boards)
        .toEvent(isFirst, mirror.seq());
  }

  /**
   * Whether a full excerpt is needed. A new era needs one, because a sequel cannot say that an
   * entry was lost.
   */
  private boolean needsFirst() {
    return era != mirror.directory().eraNumber();
  }

  private boolean concerns(BoardEntry board) {
    return covers(board.roster().servers())
        || covers(board.target())
        || covers(board.absentees())
        || board.isDirectory()
        || (board.isExposed() && covers(board.roster().lost()));
  }

  private boolean covers(List<ServerId> lanes) {
    for (ServerId lane : lanes) {
      if (server.lane() == 0 ? lane.sameHost(server) : lane.equals(server)) {
        return true;
      }
    }
    return false;
  }

  private void includeRequiredServers(Directory whole) {
    includeServer(server);
    mirror.keepers().forEach(this::includeServer);
    FleetPosition own = whole.position(server);
    for (int ahead = 1; own != null && ahead <= SUCCESSORS; ahead++) {
      FleetPosition successor = whole.positionNumbered(own.number() + ahead);
      if (successor != null) {
        includeServer(successor.id());
      }
    }
  }

  private void includeServer(ServerId other) {
    if (servers.add(other.host())) {
      changedServers.add(other.host());
    }
  }
}
