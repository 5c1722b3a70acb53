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
 * What of the directory concerns one server, and how much of that it has yet to be told: its own
 * boards and the directory's, their servers, the keepers, and the servers that it may watch over.
 *
 * <p>An entry that was told once is told at each change, for as long as the feed lasts. So the
 * server hears how a board fares that it has left, and never holds an entry that has gone stale.
 */
public final class ExcerptFilter {
  /** How many servers after its own, by number, a server knows. */
  public static final int WARDS = 8;

  private final ServerId server;
  private final DirectoryMirror mirror;
  private final Set<GroupId> groups = new HashSet<>();
  private final Set<ServerId> servers = new HashSet<>();
  private final Set<GroupId> changedGroups = new LinkedHashSet<>();
  private final Set<ServerId> changedServers = new LinkedHashSet<>();

  /** The era of the feed's latest first excerpt, if there has been one. */
  private int era = -1;

  public ExcerptFilter(ServerId server, DirectoryMirror mirror) {
    this.server = server;
    this.mirror = mirror;
  }

  public void onSeatChanged(FleetPosition seat) {
    if (servers.contains(seat.id())) {
      changedServers.add(seat.id());
    }
  }

  /** Also for a board that is gone. */
  public void onBoardChanged(BoardEntry board) {
    if (concerns(board) || groups.contains(board.group())) {
      include(board.group());
    }
  }

  public void include(GroupId group) {
    groups.add(group);
    changedGroups.add(group);
  }

  /** Whether the next excerpt will say more than how far the directory has come. */
  public boolean hasNews() {
    return needsFirst() || !changedGroups.isEmpty() || !changedServers.isEmpty();
  }

  /** The next event of the server's feed. The mirror must be whole. */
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
    var boards = new ArrayList<BoardEntry>();
    var orphans = new ArrayList<DirectoryExcerpt.Orphan>();
    for (GroupId group : changedGroups) {
      BoardEntry board = whole.boardOf(group);
      if (board != null) {
        boards.add(board);
        board.involved().forEach(this::introduce);
      } else if (whole.isOrphan(group)) {
        orphans.add(new DirectoryExcerpt.Orphan(group, whole.wasDeleted(group)));
        groups.remove(group);
      }
    }
    introduceAcquaintances(whole);
    List<FleetPosition> seats =
        changedServers.stream().map(whole::seat).filter(Objects::nonNull).toList();
    changedGroups.clear();
    changedServers.clear();
    return new DirectoryExcerpt(whole.header(), whole.apps(), seats, orphans, boards)
        .toEvent(isFirst, mirror.seq());
  }

  /** A sequel has no way to say that an entry was lost. */
  private boolean needsFirst() {
    return era != mirror.directory().eraNumber();
  }

  private boolean concerns(BoardEntry board) {
    return board.roster().contains(server)
        || board.target().contains(server)
        || board.isDirectory();
  }

  private void introduceAcquaintances(Directory whole) {
    introduce(server);
    mirror.keepers().forEach(this::introduce);
    FleetPosition own = whole.seat(server);
    for (int ahead = 1; own != null && ahead <= WARDS; ahead++) {
      FleetPosition ward = whole.seatNumbered(own.number() + ahead);
      if (ward != null) {
        introduce(ward.id());
      }
    }
  }

  private void introduce(ServerId other) {
    if (servers.add(other)) {
      changedServers.add(other);
    }
  }
}
