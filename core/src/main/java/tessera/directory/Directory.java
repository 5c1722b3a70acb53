package tessera.directory;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.base.ServerId;
import tessera.group.api.EraAware;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/**
 * The directory's state: its tables, their hash, and what is derived from them. {@link ServerRules}
 * and {@link BoardRules} say how they may change.
 *
 * <p>A copy that is not {@link #isWhole} has only what its {@link DirectoryExcerpt}s gave it. It
 * answers truly about those entries, and nothing may be concluded from what it lacks.
 */
public final class Directory implements State, EraAware {

  /**
   * The part of the state that is neither a server nor a board.
   *
   * @param era left out until edits have been lost, so that older data keeps its hash
   */
  record Header(
      long cluster, int nextGroup, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Era era) {}

  record Document(
      Header header,
      List<FleetPosition> seats,
      List<BoardEntry> boards,
      List<DeletedBoard> graves) {}

  /** Hears of each entry as it is written, which may be in the middle of a change. */
  interface Observer {
    default void onSeat(FleetPosition seat) {}

    default void onBoard(@Nullable BoardEntry before, @Nullable BoardEntry after) {}
  }

  /** One that is forgotten is asked about again, if it ever matters. */
  private static final int MAX_ORPHANS = 16_384;

  private Header header = new Header(0, DirectoryApp.GROUP.number(), null);
  private final TreeMap<ServerId, FleetPosition> seats = new TreeMap<>();
  private final TreeMap<String, BoardEntry> boards = new TreeMap<>();
  private final DeletedBoards graves = new DeletedBoards();

  /** Null in a whole copy. The latest orphans that an excerpt was told of. */
  private final @Nullable Map<GroupId, DirectoryExcerpt.Orphan> orphans;

  // All that follows is derived from the above.
  private final TreeMap<String, Integer> boardsByApp = new TreeMap<>();
  private List<String> appsElsewhere = List.of();

  private final Map<String, BoardEntry> boardsByName = new HashMap<>();

  private final Map<Integer, FleetPosition> seatsByNumber = new HashMap<>();
  private final BitSet numbersTaken = new BitSet();

  private final Map<GroupId, BoardEntry> boardsByGroup = new HashMap<>();

  private final LoadIndex loads = new LoadIndex();
  private final Placement placement = new Placement(loads);
  private final RebalancePlanner planner = new RebalancePlanner(loads, placement);
  private StateHash entriesHash = StateHash.ZERO;
  private long foundingChars;
  private Observer observer = new Observer() {};

  Directory() {
    this.orphans = null;
  }

  Directory(DirectoryExcerpt first) {
    this.orphans = new LinkedHashMap<>();
    first.addTo(this);
  }

  static Directory fromJson(byte[] json) {
    Document document = DirectoryJson.read(json, Document.class);
    var directory = new Directory();
    directory.header = document.header();
    document.seats().forEach(directory::put);
    document.boards().forEach(directory::put);
    document.graves().forEach(directory.graves::add);
    return directory;
  }

  public boolean isWhole() {
    return orphans == null;
  }

  /** Every app that a board was made with. */
  public List<String> apps() {
    return isWhole() ? List.copyOf(boardsByApp.keySet()) : appsElsewhere;
  }

  /** The cluster's id, or 0 until it is founded. */
  public long cluster() {
    return header.cluster();
  }

  /** The directory's own roster; empty until the cluster is founded. */
  public Roster roster() {
    BoardEntry own = boardOf(DirectoryApp.GROUP);
    return own == null ? new Roster(List.of()) : own.roster();
  }

  public @Nullable FleetPosition seat(ServerId id) {
    return seats.get(id);
  }

  public @Nullable FleetPosition seatNumbered(int number) {
    return seatsByNumber.get(number);
  }

  /** Every server on record by name, the removed ones too. */
  public Collection<FleetPosition> seats() {
    return Collections.unmodifiableCollection(seats.values());
  }

  /** How many rosters a server is on. */
  public int replicasOn(ServerId server) {
    LoadIndex.Load load = loads.of(server);
    return load.replicas - load.arriving + load.departing;
  }

  /** How many servers it shares a board with, or is about to. */
  public int neighboursOf(ServerId server) {
    return loads.of(server).shared.size();
  }

  /**
   * Whether over a quarter of the servers that hold anything are down. That is likelier a zone or a
   * switch than so many dead machines, and rebuilding it all would bury the rest.
   */
  public boolean hasOutage() {
    List<FleetPosition> holders =
        seats().stream().filter(seat -> replicasOn(seat.id()) > 0).toList();
    long down = holders.stream().filter(FleetPosition::isDown).count();
    return down > 1 && down * 4 > holders.size();
  }

  public @Nullable BoardEntry board(String name) {
    return boardsByName.get(name);
  }

  public @Nullable BoardEntry boardOf(GroupId group) {
    return boardsByGroup.get(group);
  }

  /** Every board by name, the directory's own among them. */
  public Collection<BoardEntry> boards() {
    return Collections.unmodifiableCollection(boards.values());
  }

  public Collection<BoardEntry> boardsAfter(String name) {
    return Collections.unmodifiableCollection(boards.tailMap(name, false).values());
  }

  /** No board will be given a group with a lower number. */
  public int nextGroup() {
    return header.nextGroup();
  }

  /**
   * Whether the group was given up or deleted. Numbers are not reused, so an old copy may say so
   * too. A group that the directory may merely have forgotten is no orphan.
   */
  public boolean isOrphan(GroupId group) {
    if (boardOf(group) != null) {
      return false;
    } else if (orphans != null) {
      return orphans.containsKey(group);
    }
    return era().mayHaveForgotten(group) ? graves.contains(group) : group.number() < nextGroup();
  }

  /** It rises whenever the directory goes on from a loss of its edits. */
  public int eraNumber() {
    return era().number();
  }

  /** Whether the group's number was given out before the directory's latest loss. */
  public boolean isOfEarlierEra(GroupId group) {
    return Era.of(group) < eraNumber();
  }

  /** Whether edits were lost just now, so that a board may exist though it is not on record. */
  public boolean isRecovering() {
    return era().isRecovering();
  }

  @Override
  public boolean enterEraOf(Roster installed, long seq) {
    boolean isNew = cluster() != 0 && installed.era() > eraNumber();
    if (isNew) {
      recoveryRules().beginEra(installed, seq);
    }
    return isNew;
  }

  public boolean wasDeleted(GroupId group) {
    return orphans == null
        ? graves.contains(group)
        : new DirectoryExcerpt.Orphan(group, true).equals(orphans.get(group));
  }

  /**
   * Whether a {@link DirectoryChange.Review} under this mandate would change the board's target.
   */
  public boolean wantsReview(BoardEntry board, RebalanceScope mandate) {
    return boardRules().targetFor(board, mandate) != null;
  }

  /** The board's roster one step nearer to its target, or null if it is there. */
  public @Nullable Roster nextRoster(BoardEntry board) {
    return planner.nextRoster(board);
  }

  /** Says why the servers on record cannot hold such a board, if they cannot. */
  public Optional<String> obstacleTo(BoardSettings settings) {
    return boardRules().obstacleTo(settings);
  }

  @Override
  public Optional<Rejection> apply(byte[] opsJson, long seq) {
    return apply(DirectoryChange.fromJson(opsJson));
  }

  Optional<Rejection> apply(DirectoryChange change) {
    if (change instanceof DirectoryChange.FoundCluster found) {
      return foundCluster(found);
    } else if (cluster() == 0) {
      return ChangeRejection.UNFOUNDED.because("the cluster is not founded: run tessera init");
    } else if (change instanceof DirectoryChange.Register register) {
      return new ServerRules(this, loads).register(register);
    } else if (change instanceof DirectoryChange.Assign assign) {
      return new ServerRules(this, loads).assign(assign);
    } else if (change instanceof DirectoryChange.Testify testify) {
      return new ServerRules(this, loads).testify(testify);
    } else if (change instanceof DirectoryChange.Adopt adopt) {
      return recoveryRules().adopt(adopt);
    } else if (change instanceof DirectoryChange.EndRecovery end) {
      return recoveryRules().endRecovery(end);
    }
    return boardRules().apply(change);
  }

  /** Clients cannot name the directory, so it is part of no multi-board edit. */
  @Override
  public HoldAttempt hold(byte[] opsJson) {
    return new Rejection("unsupported", "the directory is edited alone");
  }

  @Override
  public StateHash hash() {
    return entriesHash.plus(graves.hash()).plus(DirectoryJson.hash(header));
  }

  @Override
  public byte[] toJson() {
    return DirectoryJson.write(
        new Document(header, List.copyOf(seats()), List.copyOf(boards()), graves.all()));
  }

  Header header() {
    return header;
  }

  Era era() {
    return header.era() == null ? Era.FIRST : header.era();
  }

  void setEra(Era era) {
    header = new Header(cluster(), Math.max(nextGroup(), era.firstGroup()), era);
  }

  /** An excerpt knows no deleted board's name. */
  List<DeletedBoard> knownGraves() {
    return orphans == null
        ? graves.all()
        : orphans.values().stream()
            .filter(DirectoryExcerpt.Orphan::wasDeleted)
            .map(orphan -> new DeletedBoard("", orphan.group()))
            .toList();
  }

  /** All of a copy that is not whole. */
  DirectoryExcerpt toExcerpt() {
    List<DirectoryExcerpt.Orphan> told = List.copyOf(requireNonNull(orphans).values());
    return new DirectoryExcerpt(header, apps(), List.copyOf(seats()), told, List.copyOf(boards()));
  }

  void adopt(Header latest, List<String> apps) {
    header = latest;
    appsElsewhere = apps;
  }

  void disown(DirectoryExcerpt.Orphan orphan) {
    BoardEntry board = boardOf(orphan.group());
    if (board != null) {
      remove(board);
    }
    requireNonNull(orphans).put(orphan.group(), orphan);
    if (orphans.size() > MAX_ORPHANS) {
      orphans.remove(orphans.keySet().iterator().next());
    }
  }

  void setObserver(Observer observer) {
    this.observer = observer;
  }

  GroupId takeGroup() {
    header = new Header(cluster(), nextGroup() + 1, header.era());
    return new GroupId(nextGroup() - 1);
  }

  int freeNumber() {
    return numbersTaken.nextClearBit(0);
  }

  long foundingChars() {
    return foundingChars;
  }

  DeletedBoards graves() {
    return graves;
  }

  void put(FleetPosition seat) {
    FleetPosition old = seats.put(seat.id(), seat);
    // An excerpt may tell of a number's next owner before it tells of the last.
    if (old != null && seatsByNumber.remove(old.number(), old)) {
      numbersTaken.clear(old.number());
    }
    if (seat.number() != FleetPosition.NONE) {
      seatsByNumber.put(seat.number(), seat);
      numbersTaken.set(seat.number());
    }
    loads.seat(seat);
    rehash(old, seat);
    observer.onSeat(seat);
  }

  /** Drops a server that is removed and holds nothing. */
  void remove(FleetPosition seat) {
    rehash(seats.remove(seat.id()), null);
  }

  void put(BoardEntry board) {
    replace(boards.put(board.name(), board), board);
  }

  void remove(BoardEntry board) {
    replace(boards.remove(board.name()), null);
  }

  private Optional<Rejection> foundCluster(DirectoryChange.FoundCluster found) {
    if (cluster() != 0) {
      return ChangeRejection.STALE.because("the cluster is founded");
    }
    header = new Header(found.cluster(), nextGroup(), null);
    int size = found.seeds().size();
    var settings = new BoardSettings(DirectoryApp.NAME, size, "", List.of(), "");
    put(
        new BoardEntry(
            DirectoryApp.NAME, settings, takeGroup(), found.seeds(), size, List.of(), null, false));
    return Optional.empty();
  }

  private BoardRules boardRules() {
    return new BoardRules(this, loads, placement, planner);
  }

  private RecoveryRules recoveryRules() {
    return new RecoveryRules(this, new ServerRules(this, loads));
  }

  private void replace(@Nullable BoardEntry old, @Nullable BoardEntry board) {
    if (old != null) {
      boardsByName.remove(old.name());
      boardsByGroup.remove(old.group());
      placement.remove(old);
      count(old, -1);
    }
    if (board != null) {
      boardsByName.put(board.name(), board);
      boardsByGroup.put(board.group(), board);
      placement.add(board);
      count(board, 1);
    }
    rehash(old, board);
    observer.onBoard(old, board);
  }

  private void count(BoardEntry board, int sign) {
    loads.count(board, sign);
    boardsByApp.merge(
        board.settings().app(), sign, (had, more) -> had + more == 0 ? null : had + more);
    if (board.founding() != null) {
      foundingChars += (long) sign * board.founding().initJson().length();
    }
  }

  private void rehash(@Nullable Object old, @Nullable Object entry) {
    if (isWhole()) {
      entriesHash = entriesHash.minus(DirectoryJson.hash(old)).plus(DirectoryJson.hash(entry));
    }
  }
}
