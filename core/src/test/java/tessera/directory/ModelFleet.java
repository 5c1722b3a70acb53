package tessera.directory;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tessera.app.Rejection;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.Roster;

/**
 * A model of a directory whose groups install any roster that they are asked to. After every step
 * it counts neighbours independently, from the entries alone.
 */
final class ModelFleet {
  private static final int[] SIZES = {3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 5, 5, 5, 5, 5, 5, 5, 7, 7, 9};

  final Directory directory = new Directory();
  final RandomGenerator random;
  final List<ServerId> servers = new ArrayList<>();
  private final Map<ServerId, Map<ServerId, Integer>> shared = new HashMap<>();
  int mostNeighbours;
  int mostArriving;
  int replicasCopied;
  private int boards;

  ModelFleet(long seed) {
    random = new SplittableRandom(seed + (Long.getLong("tessera.seed", 0) << Integer.SIZE));
    var seeds = new Roster(List.of(name(0), name(1), name(2)));
    directory.setObserver(
        new Directory.Observer() {
          @Override
          public void onBoard(@Nullable BoardEntry before, @Nullable BoardEntry after) {
            count(before, -1);
            count(after, 1);
          }
        });
    apply(new DirectoryChange.FoundCluster(7, seeds));
  }

  static ServerId name(int index) {
    return new ServerId("s" + index);
  }

  /** Adds servers one by one until there are so many. */
  void growTo(int size, IntFunction<String> zoneOf) {
    while (servers.size() < size) {
      ServerId id = name(servers.size());
      String zone = zoneOf.apply(servers.size());
      servers.add(id);
      var entry = new ServerEntry(new Member(id, 1), new Address(id.name(), 1), zone);
      apply(new DirectoryChange.Register(entry, 0));
    }
  }

  void growTo(int size) {
    growTo(size, index -> "z" + index % 3);
  }

  /** Makes boards of Harborline's sizes, in so many ports, or with 0 without affinities. */
  void makeBoards(int count, int ports) {
    for (int i = 0; i < count; i++) {
      String affinity = ports == 0 ? "" : "port" + random.nextInt(ports);
      make(new BoardSettings("app", SIZES[random.nextInt(SIZES.length)], affinity, List.of(), ""));
    }
  }

  BoardEntry make(BoardSettings settings) {
    String name = "b" + boards++;
    assertThat(apply(new DirectoryChange.CreateBoard(name, settings, "{}", List.of()))).isEmpty();
    apply(new DirectoryChange.MarkFounded(name, board(name).group()));
    return board(name);
  }

  BoardEntry board(String name) {
    return requireNonNull(directory.board(name));
  }

  FleetPosition seat(ServerId server) {
    return requireNonNull(directory.position(server));
  }

  Optional<Rejection> assign(ServerId server, FleetPosition.Duty duty) {
    return apply(new DirectoryChange.Assign(server, duty, List.of()));
  }

  void restart(ServerId server, int lanes) {
    ServerEntry entry = seat(server).server().withSiblings(Collections.nCopies(lanes - 1, 2L));
    assertThat(apply(new DirectoryChange.Register(entry, 1))).isEmpty();
  }

  void kill(ServerId server) {
    apply(new DirectoryChange.Testify(new Member(server, 1), true));
  }

  /** Plans and moves until nothing is left to do. Whoever is down counts as dead. */
  void settle() {
    for (int round = 0; step(); round++) {
      assertThat(round).as("rounds of moves").isLessThan(3_000);
    }
  }

  /** One pass of the reviewer, and one step of most moves. False if there was nothing to do. */
  boolean step() {
    review(new RebalanceScope(servers.stream().filter(id -> seat(id).isDown()).toList(), true));
    List<BoardEntry> moving =
        directory.boards().stream().filter(board -> !board.target().isEmpty()).toList();
    moving.stream()
        .flatMap(board -> board.newcomers().stream())
        .collect(Collectors.groupingBy(id -> id, Collectors.counting()))
        .forEach((id, count) -> mostArriving = Math.max(mostArriving, count.intValue()));
    moving.stream().filter(unused -> random.nextInt(4) > 0).forEach(this::install);
    return !moving.isEmpty();
  }

  void review(RebalanceScope mandate) {
    apply(
        new DirectoryChange.Review(
            directory.boards().stream().map(BoardEntry::group).toList(), mandate));
  }

  void install(BoardEntry board) {
    Roster next = requireNonNull(directory.nextRoster(board));
    next.checkServers();
    replicasCopied += board.roster().servers().containsAll(next.servers()) ? 0 : 1;
    apply(
        new DirectoryChange.Report(
            List.of(new DirectoryChange.Report.Installed(board.group(), next))));
  }

  Optional<Rejection> apply(DirectoryChange change) {
    return directory.apply(change);
  }

  /** Of the servers that are active and up. */
  IntSummaryStatistics loads() {
    var loads = new HashMap<ServerId, Integer>();
    for (BoardEntry board : directory.boards()) {
      board.roster().servers().forEach(server -> loads.merge(server, 1, Integer::sum));
    }
    return servers.stream()
        .filter(id -> seat(id).isActive() && !seat(id).isDown())
        .mapToInt(id -> loads.getOrDefault(id, 0))
        .summaryStatistics();
  }

  int neighboursNow() {
    return shared.values().stream().mapToInt(Map::size).max().orElse(0);
  }

  boolean outlivesAnyZone(BoardEntry board) {
    return board.roster().servers().stream()
        .collect(Collectors.groupingBy(id -> seat(id).server().zone(), Collectors.counting()))
        .values()
        .stream()
        .allMatch(lost -> board.roster().size() - lost >= board.roster().majority());
  }

  private void count(@Nullable BoardEntry board, int sign) {
    if (board == null) {
      return;
    }
    var together = new HashSet<>(board.roster().servers());
    together.addAll(board.target());
    for (ServerId one : together) {
      Map<ServerId, Integer> neighbours = shared.computeIfAbsent(one, unused -> new HashMap<>());
      for (ServerId other : together) {
        if (!other.equals(one)) {
          neighbours.merge(other, sign, (a, b) -> a + b == 0 ? null : a + b);
        }
      }
      mostNeighbours = Math.max(mostNeighbours, neighbours.size());
    }
  }
}
