package tessera.sim.scale;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.sim.check.Violation.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import tessera.client.Counters;
import tessera.client.Edit;
import tessera.client.Event;
import tessera.client.InProcessClient;
import tessera.client.Outcome;
import tessera.client.Session;
import tessera.sim.check.Violation;

/**
 * Harborline's planners, each with a session of the production Java client. Routing, retries,
 * connections and watches are therefore the client's own.
 */
final class PlannerSessions implements EditSender {
  private static final double SESSIONS_PER_SERVER = 7.5;
  private static final int CREW = 5;
  private static final int BUSY_CREW = 100;
  private static final int WATCHES_PER_SESSION = 3;

  /** One board in this many, and at least one, has {@link #HOTTEST_WATCHERS} more watchers. */
  private static final int BOARDS_PER_HOTTEST = 2_000;

  private static final int HOTTEST_WATCHERS = 10;

  /** Checks that one watch shows its board's edits in order, and without a gap. */
  private static final class Watcher {
    private final BoardModel board;
    private long seq;

    Watcher(BoardModel board) {
      this.board = board;
    }

    void onEvent(Event event) {
      if (event instanceof Event.Applied edit) {
        require(edit.seq() == ++seq, "gapless watches", board.name + " skipped or repeated one");
        board.onSeen(seq, idOf(edit.client(), edit.n()));
      } else if (event instanceof Event.Snapshot snapshot) {
        require(snapshot.seq() >= seq, "gapless watches", board.name + " went backwards");
        seq = snapshot.seq();
      } else if (event instanceof Event.Ended) {
        throw new Violation("gapless watches", "a watch got " + event);
      }
    }
  }

  private final LockstepCluster fleet;
  private final InProcessClient client;
  private final RandomGenerator random;
  private final boolean isPipelined;
  private final List<Session> sessions = new ArrayList<>();
  private final Map<BoardModel, List<Session>> crews = new HashMap<>();
  private final List<Watcher> watchers = new ArrayList<>();

  PlannerSessions(LockstepCluster fleet, boolean isPipelined, RandomGenerator random) {
    this.fleet = fleet;
    this.client = fleet.newClient(random);
    this.random = random;
    this.isPipelined = isPipelined;
    for (int i = 0; i < fleet.machines().size() * SESSIONS_PER_SERVER; i++) {
      sessions.add(client.openSession("planner-" + i));
    }
  }

  /** Fetches the placement, as a client does when it starts. */
  void learnPlacement() {
    CompletableFuture<?> placement = sessions.get(0).placement();
    fleet.runUntil("the placement being fetched", placement::isDone);
    placement.join();
  }

  /** Starts the reference workload's watches of the given boards, which come busiest first. */
  void watch(List<BoardModel> boards) {
    var watched = new HashMap<BoardModel, Integer>();
    for (int i = 0; i < sessions.size() * WATCHES_PER_SESSION; i++) {
      watched.merge(boards.get(random.nextInt(boards.size())), 1, Integer::sum);
    }
    for (int rank = 0; rank < Math.max(1, boards.size() / BOARDS_PER_HOTTEST); rank++) {
      watched.merge(boards.get(rank), HOTTEST_WATCHERS, Integer::sum);
    }
    for (BoardModel board : boards) {
      for (Session session : drawSessions(watched.getOrDefault(board, 0))) {
        var watcher = new Watcher(board);
        watchers.add(watcher);
        session.watch(board.name, 0, event -> fleet.runCheck(() -> watcher.onEvent(event)));
      }
    }
  }

  boolean haveWatchersSeenAll() {
    return watchers.stream().allMatch(watcher -> watcher.seq == watcher.board.finalSeq());
  }

  Counters counters() {
    return client.counters();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // An edit's future never fails.
  public void send(List<Share> shares, Runnable onConfirmed) {
    Share first = shares.get(0);
    Edit edit = Edit.on(first.board().name, opsOf(first));
    for (Share other : shares.subList(1, shares.size())) {
      edit = edit.and(other.board().name, opsOf(other));
    }
    List<Session> crew =
        crews.computeIfAbsent(first.board(), one -> drawSessions(one.isBusy ? BUSY_CREW : CREW));
    Session session = crew.get(random.nextInt(crew.size()));
    (isPipelined ? session.editUnordered(edit) : session.edit(edit))
        .thenAccept(
            outcome -> fleet.runCheck(() -> onOutcome(session, shares, outcome, onConfirmed)));
  }

  private static void onOutcome(
      Session session, List<Share> shares, Outcome outcome, Runnable onConfirmed) {
    if (!(outcome instanceof Outcome.Confirmed confirmed)) {
      throw new Violation("true answers", shares.get(0).board().name + " answered " + outcome);
    }
    for (Share share : shares) {
      BoardModel board = share.board();
      board.onConfirmed(confirmed.seq(board.name), idOf(session.id(), confirmed.n()));
    }
    onConfirmed.run();
  }

  /** Draws distinct sessions, or all of them if there are too few. */
  private List<Session> drawSessions(int count) {
    return random
        .ints(0, sessions.size())
        .distinct()
        .limit(Math.min(count, sessions.size()))
        .mapToObj(sessions::get)
        .toList();
  }

  private static String opsOf(Share share) {
    return new String(share.part().opsJson(), UTF_8);
  }

  private static long idOf(String session, long n) {
    return ((long) session.hashCode() << Integer.SIZE) + n;
  }
}
