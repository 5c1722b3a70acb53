package tessera.directory;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.GroupId;
import tessera.group.Roster;

/** The directory's state. No change costs more with more boards than a lookup in a tree does. */
public final class Directory implements State {
  static final int MAX_SERVERS = 4096;
  static final int MAX_BOARDS = 500_000;

  /** Bounds the {@code init}s that wait here for their boards to be founded. */
  static final int MAX_FOUNDING_CHARS = 16 << 20;

  /** The part of the state that is neither a server nor a board. */
  record Header(long cluster, Roster seeds, int nextGroup) {}

  record Document(Header header, List<ServerEntry> servers, List<BoardEntry> boards) {}

  private Header header = new Header(0, new Roster(List.of()), DirectoryApp.GROUP.number() + 1);
  private final Map<ServerId, ServerEntry> servers = new TreeMap<>();
  private final Map<String, BoardEntry> boards = new TreeMap<>();

  // All that follows is derived from the above.
  private final Map<String, BoardEntry> boardsByName = new HashMap<>();
  private final Map<GroupId, BoardEntry> boardsByGroup = new HashMap<>();
  private final Placement placement = new Placement();
  private StateHash entriesHash = StateHash.ZERO;
  private long foundingChars;

  Directory() {}

  static Directory fromJson(byte[] json) {
    Document document = Json.read(json, Document.class);
    var directory = new Directory();
    directory.header = document.header();
    document.servers().forEach(directory::put);
    document.boards().forEach(directory::put);
    return directory;
  }

  /** The cluster's id, or 0 until it is founded. */
  public long cluster() {
    return header.cluster();
  }

  /** The directory's own roster; empty until the cluster is founded. */
  public Roster seeds() {
    return header.seeds();
  }

  public @Nullable ServerEntry server(ServerId id) {
    return servers.get(id);
  }

  public Collection<ServerEntry> servers() {
    return Collections.unmodifiableCollection(servers.values());
  }

  public @Nullable BoardEntry board(String name) {
    return boardsByName.get(name);
  }

  public @Nullable BoardEntry boardOf(GroupId group) {
    return boardsByGroup.get(group);
  }

  public Collection<BoardEntry> boards() {
    return Collections.unmodifiableCollection(boards.values());
  }

  /** Every group with a lower number has been given to a board. */
  public int nextGroup() {
    return header.nextGroup();
  }

  /** Whether the group was given up. Numbers are not reused, so an old copy may say so too. */
  public boolean isOrphan(GroupId group) {
    return !group.equals(DirectoryApp.GROUP)
        && group.number() < nextGroup()
        && boardOf(group) == null;
  }

  /** Says why the servers on record cannot hold such a board, if they cannot. */
  public Optional<String> obstacleTo(BoardSettings settings) {
    for (ServerId server : settings.pinned()) {
      if (!servers.containsKey(server)) {
        return Optional.of("no server named " + server + " has joined the cluster");
      }
    }
    if (servers.size() < settings.replicas()) {
      return Optional.of(
          settings.replicas()
              + " replicas need as many servers, and "
              + servers.size()
              + " have joined the cluster: start more, or ask for fewer");
    }
    return Optional.empty();
  }

  @Override
  public Optional<Rejection> apply(byte[] opsJson, long seq) {
    return apply(Change.fromJson(opsJson));
  }

  Optional<Rejection> apply(Change change) {
    if (change instanceof Change.FoundCluster found) {
      return foundCluster(found);
    } else if (cluster() == 0) {
      return Objection.UNFOUNDED.because("the cluster is not founded: run tessera init");
    } else if (change instanceof Change.Register register) {
      return register(register);
    } else if (change instanceof Change.CreateBoard create) {
      return createBoard(create);
    } else if (change instanceof Change.Refound refound) {
      return refound(refound);
    }
    return markFounded((Change.MarkFounded) change);
  }

  /** Clients cannot name the directory, so it is part of no multi-board edit. */
  @Override
  public HoldAttempt hold(byte[] opsJson) {
    return new Rejection("unsupported", "the directory is edited alone");
  }

  @Override
  public StateHash hash() {
    return entriesHash.plus(Json.hash(header));
  }

  @Override
  public byte[] toJson() {
    return Json.write(
        new Document(header, List.copyOf(servers.values()), List.copyOf(boards.values())));
  }

  private Optional<Rejection> foundCluster(Change.FoundCluster found) {
    if (cluster() != 0) {
      return Objection.STALE.because("the cluster is founded");
    }
    header = new Header(found.cluster(), found.seeds(), nextGroup());
    return Optional.empty();
  }

  private Optional<Rejection> register(Change.Register register) {
    ServerEntry old = server(register.server().id());
    if (register.replaces() != (old == null ? 0 : old.member().incarnation())) {
      return Objection.STALE.because("another incarnation has registered since");
    }
    if (old == null && servers.size() >= MAX_SERVERS) {
      return Objection.FULL.because("a cluster has at most " + MAX_SERVERS + " servers");
    }
    put(register.server());
    return Optional.empty();
  }

  private Optional<Rejection> createBoard(Change.CreateBoard create) {
    BoardEntry old = board(create.board());
    if (old != null) {
      return old.settings().equals(create.settings())
          ? Objection.STALE.because("the board exists")
          : Objection.CONFLICT.because("the board exists with other settings");
    }
    Optional<String> obstacle = obstacleTo(create.settings());
    if (obstacle.isPresent()) {
      return Objection.UNPLACEABLE.because(obstacle.get());
    }
    if (boards.size() >= MAX_BOARDS) {
      return Objection.FULL.because("a cluster has at most " + MAX_BOARDS + " boards");
    }
    if (foundingChars + create.initJson().length() > MAX_FOUNDING_CHARS) {
      return Objection.BUSY.because("too many boards are being founded");
    }
    place(create.board(), create.settings(), create.initJson(), create.down());
    return Optional.empty();
  }

  private Optional<Rejection> refound(Change.Refound refound) {
    BoardEntry old = board(refound.board());
    if (old == null || old.founding() == null || !old.group().equals(refound.group())) {
      return Objection.STALE.because("that founding is over");
    }
    place(old.name(), old.settings(), old.founding().initJson(), refound.down());
    return Optional.empty();
  }

  private Optional<Rejection> markFounded(Change.MarkFounded mark) {
    BoardEntry old = board(mark.board());
    if (old == null || old.founding() == null || !old.group().equals(mark.group())) {
      return Objection.STALE.because("that founding is over");
    }
    put(new BoardEntry(old.name(), old.settings(), old.group(), old.roster(), null));
    return Optional.empty();
  }

  private void place(String name, BoardSettings settings, String initJson, List<ServerId> down) {
    Roster roster = placement.choose(settings, servers.values(), down);
    List<ServerId> up = roster.servers().stream().filter(id -> !down.contains(id)).toList();
    List<Member> founders =
        (up.size() >= roster.majority() ? up : roster.servers())
            .stream().map(id -> requireNonNull(server(id)).member()).toList();
    var group = new GroupId(nextGroup());
    header = new Header(cluster(), seeds(), group.number() + 1);
    put(new BoardEntry(name, settings, group, roster, new BoardEntry.Founding(founders, initJson)));
  }

  private void put(ServerEntry server) {
    ServerEntry old = servers.put(server.id(), server);
    entriesHash = entriesHash.minus(Json.hash(old)).plus(Json.hash(server));
  }

  private void put(BoardEntry board) {
    BoardEntry old = boards.put(board.name(), board);
    if (old != null) {
      boardsByGroup.remove(old.group());
      count(old, -1);
    }
    boardsByName.put(board.name(), board);
    boardsByGroup.put(board.group(), board);
    count(board, 1);
    entriesHash = entriesHash.minus(Json.hash(old)).plus(Json.hash(board));
  }

  private void count(BoardEntry board, int sign) {
    placement.count(board.roster(), sign);
    if (board.founding() != null) {
      foundingChars += (long) sign * board.founding().initJson().length();
    }
  }
}
