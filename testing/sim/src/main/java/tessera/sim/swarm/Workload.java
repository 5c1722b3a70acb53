package tessera.sim.swarm;

import static tessera.sim.world.EventQueue.MILLIS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import tessera.api.PastRequest;
import tessera.api.Request;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFeed;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedWatch;
import tessera.sim.fleet.Submission;

/**
 * The random client workload: edits that often conflict, retries and late duplicates through any
 * server, reused names, ordered edits in flight together, both kinds of read, reads of the past and
 * watches. It is open loop, so a broken fleet receives as much load as a healthy one.
 */
final class Workload {
  private static final int PLANNERS = 5;
  private static final int MAX_FEEDS = 2;

  /** Beyond this many requests that are still being retried, new ones are tried only once. */
  private static final int MAX_PERSISTENT = 24;

  private final SimulatedFleet fleet;
  private final Swarm swarm;
  private final RandomChoices random;
  private final Set<Submission> unfinished = new LinkedHashSet<>();
  private final List<Submission> edits = new ArrayList<>();
  private final List<SimulatedWatch> watches = new ArrayList<>();
  private final List<SimulatedFeed> feeds = new ArrayList<>();
  private final ClientKnowledge knowledge;
  private final Moves moves;
  private boolean stopped;

  @SuppressWarnings(
      "NullAway") // Moves stores the reference, and does not use it until it is asked for a move.
  Workload(SimulatedFleet fleet, Swarm swarm) {
    this.fleet = fleet;
    this.swarm = swarm;
    this.random = new RandomChoices(fleet.world().newRandom());
    this.knowledge = new ClientKnowledge(random);
    this.moves = new Moves(fleet, random, knowledge, this);
    fleet.planner(planner(0)).settling();
    fleet.planner(planner(1)).settling().namingEras();
    fleet.planner(planner(2)).backdating(Duration.ofSeconds(random.oneIn(2) ? 299 : 0));
    fleet.planner(planner(3)).unstamped();
  }

  void start() {
    if (!stopped) {
      request(random.pick(fleet.serverIds()));
      fleet.world().after(random.gap(swarm.requestGapNanos()), this::start);
    }
  }

  void stop() {
    stopped = true;
  }

  /** Sends several requests at nearly the same time. */
  void burst() {
    for (long count = random.scaled(2, 12); count > 0; count--) {
      fleet.world().after(random.below(1 * MILLIS), () -> request(random.pick(fleet.serverIds())));
    }
  }

  void moveAt(ServerId server) {
    if (!stopped && swarm.hasMoves() && moves.arePossible()) {
      moves.request(server);
    }
  }

  /** Sends an edit of this board through this server now. */
  void editAt(ServerId server, SimulatedBoard board) {
    if (!stopped) {
      edit(server, board);
    }
  }

  /**
   * Makes one attempt at an edit without {@code at}, which is applied as often as it is ordered.
   */
  Optional<Submission> editWithoutAt(ServerId server, SimulatedBoard board) {
    return stopped
        ? Optional.empty()
        : Optional.of(
            fleet.planner("script").unstamped().withAttempts(1).via(server).submit(board));
  }

  /** Sends a read and an edit through this server now. */
  void askAt(ServerId server) {
    if (!stopped && !fleet.boards().isEmpty()) {
      SimulatedBoard board = random.pick(fleet.boards());
      submit(server, planner -> planner.read(board));
      edit(server, board);
    }
  }

  /** Sends requests to every server from clients that do not know that the board is deleted. */
  void requestDeletedBoard(SimulatedBoard board) {
    for (ServerId server : fleet.serverIds()) {
      submit(server, planner -> random.oneIn(2) ? planner.read(board) : planner.submit(board));
      if (random.oneIn(3)) {
        submit(server, planner -> planner.send(board.creation().request(), server));
      }
    }
  }

  boolean mayMove() {
    return !stopped && swarm.hasMoves();
  }

  Moves moves() {
    return moves;
  }

  /** Describes what some client is still waiting for, if anything. */
  Optional<String> complaint() {
    return Stream.<Stream<?>>of(
            unfinished.stream(),
            feeds.stream().filter(feed -> !feed.isOver()),
            watches.stream().filter(watch -> !watch.isUpToDate()))
        .flatMap(waiting -> waiting)
        .findFirst()
        .map(waiting -> "a client still waits: " + waiting);
  }

  private void request(ServerId server) {
    if (stopped || fleet.boards().isEmpty()) {
      return;
    }
    if (swarm.hasMoves() && moves.arePossible() && random.below(100) < swarm.movePercent()) {
      moves.request(server);
      return;
    }
    // The first board is the busy one.
    SimulatedBoard board = random.oneIn(2) ? fleet.boards().get(0) : random.pick(fleet.boards());
    long seq = Math.max(0, board.seq() - random.scaled(1, 40) + 1);
    int kind = random.between(0, 99);
    if (kind < 3) {
      feed(server, board);
    } else if (kind < 6 && fleet.world().builds().older().format() >= Formats.SEQ_GUARDS) {
      long ifSeq = Math.max(0, board.seq() + random.between(-1, 1));
      SimulatedBoard.Part part = board.part(knowledge.op(board, knowledge.anyCall()));
      edits.add(submit(server, planner -> planner.submitAt(ifSeq, part)));
    } else if (kind < 62) {
      edit(server, board);
    } else if (kind < 65) {
      PastRequest question = aboutPast(board.name(), seq, fleet.server(server).wallMillis());
      submit(server, planner -> planner.ask(board, question));
    } else if (kind < 80) {
      submit(server, planner -> planner.read(board));
    } else if (kind < 85) {
      submit(server, planner -> planner.readAtLeast(board, seq));
    } else if (kind < 88) {
      submit(server, planner -> planner.history(board, seq, random.between(1, 20)));
    } else if (kind < 94) {
      resendSomeEdit(server);
    } else if (kind < 95 && !swarm.faults().contains(Fault.DELETION)) {
      board.creation().resendVia(server);
    } else {
      watch(server, board, seq);
    }
  }

  private PastRequest aboutPast(String board, long seq, long nowMillis) {
    long millis = Math.max(0, nowMillis - random.scaled(1, 20_000));
    return switch (random.between(0, 4)) {
      case 0, 1 -> new PastRequest.AtSeq(board, seq);
      case 2 -> new PastRequest.AsOf(board, millis);
      case 3 -> new PastRequest.Oldest(board, random.oneIn(2) ? 0 : seq);
      default ->
          new PastRequest.Filter(
              board,
              PastRequest.OPEN,
              20,
              millis,
              PastRequest.OPEN,
              "",
              knowledge.anyCall(),
              false,
              null);
    };
  }

  private void edit(ServerId server, SimulatedBoard board) {
    String call = knowledge.anyCall();
    var ops = new ArrayList<>(List.of(knowledge.op(board, call)));
    if (random.oneIn(8)) {
      ops.add(knowledge.op(board, knowledge.anyCall()));
    }
    knowledge.follow(edit(server, board.part(ops.toArray(String[]::new))), board, call, ops.get(0));
  }

  Submission edit(ServerId server, SimulatedBoard.Part... parts) {
    Submission edit = submit(server, planner -> planner.submit(parts));
    edits.add(edit);
    if (random.oneIn(16)) {
      fleet.world().after(random.scaled(1, 2_000_000) * 1_000, () -> reuseNameOf(edit));
    }
    return edit;
  }

  /** Sends several ordered edits at once, nearly all through one server. */
  private void feed(ServerId server, SimulatedBoard board) {
    feeds.removeIf(SimulatedFeed::isOver);
    if (feeds.size() == MAX_FEEDS) {
      return;
    }
    var feed = new SimulatedFeed(fleet, "feed-" + fleet.world().newId(), board);
    feeds.add(feed);
    // A loss changes the seq that a relative version means, and the checkers know only one.
    boolean mayDrag = Collections.disjoint(swarm.faults(), Fault.LOSSES);
    String call = knowledge.anyCall();
    SimulatedFeed.Item last = feed.submit(server, knowledge.op(board, call));
    for (int left = random.between(1, 4); left > 0; left--) {
      ServerId via = random.oneIn(6) ? random.pick(fleet.serverIds()) : server;
      if (mayDrag && random.oneIn(2)) {
        last = feed.submitIfWrittenBy(last, via, Ops.annotate(call, left));
      } else {
        call = knowledge.anyCall();
        last = feed.submit(via, Ops.annotate(call, left));
      }
    }
  }

  /** Sends an edit of any boards under the name of one that is in flight, or over. */
  private void reuseNameOf(Submission earlier) {
    if (stopped || fleet.boards().isEmpty()) {
      return;
    }
    var name = (Request.Edit) earlier.request();
    SimulatedBoard.Part[] parts =
        Stream.generate(() -> random.pick(fleet.boards()))
            .limit(swarm.hasMoves() ? random.between(1, 4) : 1)
            .distinct()
            .map(board -> board.part())
            .toArray(SimulatedBoard.Part[]::new);
    edits.add(
        submit(
            random.pick(fleet.serverIds()),
            name.client(),
            planner -> planner.reuse(name.n(), parts)));
  }

  /**
   * Resends an edit, often one in flight, and otherwise one that is long finished, settled or
   * expired.
   */
  private void resendSomeEdit(ServerId server) {
    if (!edits.isEmpty()) {
      (random.oneIn(2) ? edits.get(edits.size() - 1) : random.pick(edits)).resendVia(server);
    }
  }

  private void watch(ServerId server, SimulatedBoard board, long seq) {
    if (watches.size() > 2 * fleet.boards().size()) {
      random.pick(watches).reconnect(server);
    } else {
      OptionalLong after = random.oneIn(2) ? OptionalLong.of(seq) : OptionalLong.empty();
      watches.add(fleet.planner("watcher").via(server).watch(board, after, random.oneIn(3)));
    }
  }

  Submission submit(ServerId server, Function<SimulatedClient, Submission> request) {
    return submit(server, planner(random.between(0, PLANNERS - 1)), request);
  }

  private Submission submit(
      ServerId server, String client, Function<SimulatedClient, Submission> request) {
    boolean persistent = unfinished.size() < MAX_PERSISTENT && !random.oneIn(6);
    SimulatedClient planner =
        fleet
            .planner(client)
            .via(server)
            .withTimeout(
                Duration.ofNanos(
                    !persistent && random.oneIn(2)
                        ? 1 * MILLIS
                        : 100 * MILLIS * random.between(1, 20)))
            .withAttempts(persistent ? Integer.MAX_VALUE : 1);
    if (persistent && random.oneIn(10)) {
      planner.withFirstTimeout(Duration.ofMillis(1));
    }
    Submission submission = request.apply(planner);
    unfinished.add(submission);
    return submission.whenOver(unfinished::remove);
  }

  private static String planner(int number) {
    return "planner-" + number;
  }
}
