package tessera.torture.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Stage;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;

/**
 * All the clients of one run. Its methods block, so do not call them on the clients' event loop.
 */
public final class Load implements AutoCloseable {
  /** How long a cluster without faults may make no progress towards an awaited condition. */
  private static final long TIMEOUT = 60 * Time.SECOND;

  private static final int CLIENTS_PER_SUBJECT = 6;
  private static final int PLANS_PER_DOCUMENT = 3;

  /** The boards that are never deleted, so that there are always enough for a move. */
  private static final int LASTING_BOARDS = 3;

  private final Clients clients;
  private final Workload workload;
  private final List<Planner> planners = new ArrayList<>();
  private final List<Watcher> localWatchers = new ArrayList<>();
  private final List<Watcher> otherWatchers = new ArrayList<>();
  private final BoardCreator boardCreator;
  private final Readers readers;
  private final Inspector inspector;
  private final Traffic traffic;
  private boolean running;

  /** Connects the clients, whose boards will have up to so many replicas. */
  public Load(Target target, Workload workload, int maxReplicas, Recorder recorder) {
    this.workload = workload;
    clients = new Clients(target, recorder, workload.seed());
    // Names differ from run to run, so that a cluster can be loaded again.
    String prefix = "t" + Long.toString(System.currentTimeMillis() % 60_466_176, 36);
    boardCreator = new BoardCreator(clients, prefix, maxReplicas, this::onFounded);
    readers = clients.loop.ask(() -> new Readers(clients));
    inspector = clients.loop.ask(() -> new Inspector(clients));
    traffic = new Traffic(clients, workload, planners, readers);
    clients.loop.tell(() -> connect(prefix));
  }

  private void connect(String prefix) {
    for (String subject : clients.target.planners().keySet()) {
      var user =
          new User(
              clients,
              subject,
              () -> Objects.requireNonNull(clients.target.planners().get(subject)));
      // All subjects use the same client names, which the contract keeps private to each.
      for (int i = 0; i < CLIENTS_PER_SUBJECT; i++) {
        planners.add(new Planner(clients, user, prefix + "." + i, i % 2 == 0));
      }
    }
    for (String server : clients.servers) {
      localWatchers.add(new Watcher(clients, server, true));
      otherWatchers.add(new Watcher(clients, server, false));
    }
  }

  private void onFounded(Board board) {
    clients.boards.add(board);
    localWatchers.forEach(watcher -> watcher.follow(board));
    clients.any(otherWatchers).follow(board);
  }

  /** Makes the first boards and starts the traffic. */
  public void start() throws InterruptedException {
    for (int i = 0; i < workload.boards(); i++) {
      clients.loop.tell(boardCreator::foundAnother);
    }
    for (int i = 0; i < workload.boards() / PLANS_PER_DOCUMENT; i++) {
      clients.loop.tell(boardCreator::foundDocument);
    }
    if (!await(boardCreator::unfounded)) {
      throw new IllegalStateException(
          "the cluster makes no boards; see the record for its answers");
    }
    clients.loop.tell(
        () -> {
          running = true;
          traffic.start();
          for (int i = 0; i < workload.boards(); i++) {
            clients.loop.after(
                1_000L * workload.seconds() * (i + 1) / (workload.boards() + 1),
                () -> ifRunning(boardCreator::foundAnother));
          }
          whileRunning(300, boardCreator::foundAgain);
          whileRunning(500, new InvalidRequestClient(clients)::probe);
          whileRunning(500, () -> clients.any(otherWatchers).unwatchOne());
          if (workload.briefWatches()) {
            whileRunning(1_000, () -> localWatchers.forEach(Watcher::unwatchAll));
          }
        });
  }

  private void whileRunning(long periodMs, Runnable task) {
    clients.loop.every(periodMs, () -> ifRunning(task));
  }

  private void ifRunning(Runnable task) {
    if (running) {
      task.run();
    }
  }

  /** Pins no more boards to the server, and waits for those that are being made. */
  public boolean spare(String server) throws InterruptedException {
    clients.loop.tell(() -> boardCreator.spared.add(server));
    return await(boardCreator::unfounded);
  }

  public void welcome(String server) {
    clients.loop.tell(() -> boardCreator.spared.remove(server));
  }

  /** Multiplies the workload's edit rate by this factor from now on. */
  public void multiply(int factor) {
    clients.loop.tell(() -> traffic.factor = factor);
  }

  /** Chooses a board to be deleted. It is still edited, read and watched as before. */
  public String chooseBoardToDelete() throws InterruptedException {
    var board =
        clients.loop.ask(
            () -> {
              var boards = clients.boards;
              var toDelete = clients.any(boards.subList(LASTING_BOARDS, boards.size()));
              toDelete.toDelete = true;
              return toDelete;
            });
    if (workload.briefWatches()) {
      long seq = clients.loop.ask(() -> board.seq);
      await(
          () ->
              localWatchers.stream().anyMatch(watcher -> watcher.hasYetToShow(board, seq))
                  ? List.of("the watches of " + board.id)
                  : List.of());
    }
    return board.id;
  }

  /**
   * Tries to create the deleted board again, waits for its requests and watches to end, and creates
   * another board.
   */
  public boolean drop() throws InterruptedException {
    var board =
        clients.loop.ask(
            () -> clients.boards.stream().filter(b -> b.toDelete).findFirst().orElseThrow());
    clients.loop.tell(
        () -> {
          clients.boards.remove(board);
          boardCreator.foundDeleted(board);
        });
    boolean ended = await(() -> outstandingFor(board));
    clients.loop.tell(
        () -> {
          watchers().forEach(watcher -> watcher.forget(board));
          boardCreator.foundAnother();
        });
    return ended;
  }

  private List<String> outstandingFor(Board deleted) {
    if (deleted.openEdits > 0 || deleted.unanswered > 0) {
      return List.of("the edits of the deleted " + deleted.id);
    }
    if (watchers().anyMatch(watcher -> watcher.isBusyWith(deleted))) {
      return List.of("the end of the watches of " + deleted.id);
    }
    deleted.dropped = true;
    return List.of();
  }

  private Stream<Watcher> watchers() {
    return Stream.concat(localWatchers.stream(), otherWatchers.stream());
  }

  /** How many edits have been confirmed so far. */
  public long confirmed() {
    return clients.loop.ask(() -> traffic.confirmed);
  }

  /** Once the faults have stopped: settles every open edit, and reads everything back. */
  public void finish() throws InterruptedException {
    clients.recorder.mark(Stage.HEALED);
    clients.loop.tell(
        () -> {
          running = false;
          traffic.stop();
          planners.forEach(Planner::sendOnlyPlainEdits);
        });
    await(() -> Stream.concat(boardCreator.unfounded().stream(), openEdits().stream()).toList());
    var readBack = new FinalRead(clients, readers, planners.get(0));
    clients.loop.tell(readBack::start);
    if (await(readBack::awaited)) {
      await(this::laggards);
    }
    clients.loop.tell(() -> clients.recorder.mark(Stage.FINISHED));
  }

  private List<String> openEdits() {
    return planners.stream().allMatch(Planner::isIdle) ? List.of() : List.of("open edits");
  }

  private List<String> laggards() {
    var laggards = new ArrayList<>(inspector.laggards());
    localWatchers.forEach(watcher -> laggards.addAll(watcher.laggards()));
    otherWatchers.forEach(watcher -> laggards.addAll(watcher.laggards()));
    laggards.addAll(openEdits());
    return laggards;
  }

  /** Waits until nothing is outstanding. If progress stops, it records what still was. */
  private boolean await(Supplier<List<String>> awaited) throws InterruptedException {
    var seen = new ArrayList<List<String>>();
    long deadline = 0;
    for (var now = clients.loop.ask(awaited); !now.isEmpty(); now = clients.loop.ask(awaited)) {
      if (!seen.contains(now)) {
        seen.add(now);
        deadline = clients.recorder.now() + TIMEOUT;
      } else if (clients.recorder.now() > deadline) {
        clients.recorder.write(new Entry.Stuck(String.join(", ", now), clients.recorder.now()));
        return false;
      }
      Thread.sleep(100);
    }
    return true;
  }

  @Override
  public void close() {
    clients.loop.close();
  }
}
