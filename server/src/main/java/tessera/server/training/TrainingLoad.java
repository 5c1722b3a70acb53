package tessera.server.training;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import tessera.client.BoardSpec;
import tessera.client.Edit;
import tessera.client.Outcome;
import tessera.client.Session;
import tessera.client.TesseraClient;

/**
 * Planners who amend, book, cancel, move, read and watch calls, on a few busy boards and many quiet
 * ones. Outcomes are only counted: a rejection teaches the compiler as much as a confirmation.
 */
final class TrainingLoad implements AutoCloseable {
  private static final int BOARDS = 300;
  private static final int PLANNERS = 100;
  private static final int WATCHES_EACH = 3;
  private static final int BERTHS = 10;
  private static final long SLOT_SECONDS = 48 * 3_600;

  /** A call has a berth to itself for two days. The first slots are always booked. */
  private static final int LASTING_SLOTS = 50;

  private static final int CHANGING_SLOTS = 20;

  /** A slow machine is offered less, and does not collect a backlog without end. */
  private final Semaphore openRequests = new Semaphore(1_500);

  private final TesseraClient client;
  private final List<Session> planners = new ArrayList<>();
  private final BitSet booked = new BitSet();
  private final SplittableRandom random = new SplittableRandom(1);
  private final LongAdder confirmed = new LongAdder();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("planners", true));
  private volatile int requestsPerMilli;

  TrainingLoad(List<URI> servers, String token) {
    client = TesseraClient.builder(servers, () -> token).build();
    for (int i = 0; i < PLANNERS; i++) {
      planners.add(client.openSession());
    }
  }

  /** Creates the boards, and has the planners wait for {@link #offer}. */
  @SuppressWarnings("FutureReturnValueIgnored") // It runs until this is closed.
  void start() {
    IntStream.range(0, BOARDS).mapToObj(this::create).toList().forEach(CompletableFuture::join);
    for (Session planner : planners) {
      planner.placement().join();
      random.ints(0, BOARDS).distinct().limit(WATCHES_EACH - 1).forEach(it -> watch(planner, it));
      watch(planner, skewedBoard());
    }
    timer.scheduleAtFixedRate(this::onMilli, 0, 1, MILLISECONDS);
  }

  void offer(int thousandsPerSecond) {
    requestsPerMilli = thousandsPerSecond;
  }

  long confirmed() {
    return confirmed.sum();
  }

  static String name(int board) {
    return "board-" + board;
  }

  private CompletableFuture<Outcome> create(int board) {
    String init = "{\"berths\":" + names("B") + ",\"cranes\":" + names("C") + '}';
    String calls = IntStream.range(0, LASTING_SLOTS).mapToObj(this::book).collect(joining(","));
    Session planner = planners.get(0);
    return planner
        .createBoard(name(board), new BoardSpec("berth-plan", board % 3 == 1 ? 4 : 3, init))
        .thenCompose(unused -> planner.edit(edit(board, calls)));
  }

  private static void watch(Session planner, int board) {
    var unused = planner.watch(name(board), event -> {});
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A request may fail, since servers do.
  private void onMilli() {
    for (int i = 0; i < requestsPerMilli && openRequests.tryAcquire(); i++) {
      Session planner = planners.get(random.nextInt(PLANNERS));
      int board = skewedBoard();
      CompletableFuture<?> request =
          random.nextInt(200) == 0 ? planner.read(name(board)) : planner.edit(nextEdit(board));
      request.whenComplete(
          (result, failure) -> {
            openRequests.release();
            confirmed.add(result instanceof Outcome.Confirmed ? 1 : 0);
          });
    }
  }

  private int skewedBoard() {
    return (int) (BOARDS * Math.pow(random.nextDouble(), 3));
  }

  private Edit nextEdit(int board) {
    int percent = random.nextInt(100);
    if (percent < 78) {
      int slot = random.nextInt(LASTING_SLOTS);
      return edit(
          board, "{\"op\":\"amend\",\"id\":\"c" + slot + "\",\"set\":{" + schedule(slot) + "}}");
    }
    Edit edit = edit(board, bookOrCancel(board));
    int other = (board + 1 + random.nextInt(BOARDS - 1)) % BOARDS;
    return percent < 94 ? edit : edit.and(name(other), '[' + bookOrCancel(other) + ']');
  }

  private String bookOrCancel(int board) {
    int offset = random.nextInt(CHANGING_SLOTS);
    booked.flip(board * CHANGING_SLOTS + offset);
    int slot = LASTING_SLOTS + offset;
    if (booked.get(board * CHANGING_SLOTS + offset)) {
      return book(slot);
    }
    // The planners do not follow versions, so the few that name one are rejected.
    String version = random.nextInt(100) == 0 ? ",\"ifVersion\":1" : "";
    return "{\"op\":\"cancel\",\"id\":\"c" + slot + '"' + version + '}';
  }

  private String book(int slot) {
    return ("{\"op\":\"book\",\"call\":{\"id\":\"c" + slot + "\",\"vessel\":\"Aurora\",")
        + ("\"berth\":\"B" + slot % BERTHS + "\"," + schedule(slot) + "}}");
  }

  private String schedule(int slot) {
    long start = 1_800_000_000 + slot / BERTHS * SLOT_SECONDS + random.nextLong(SLOT_SECONDS / 4);
    long end = start + 3_600 + random.nextLong(SLOT_SECONDS / 2);
    var note = new StringBuilder();
    random.ints(random.nextInt(160), 'a', 'z' + 1).forEach(note::appendCodePoint);
    return ("\"cranes\":[\"C" + slot % BERTHS + "\"],\"start\":" + start + ",\"end\":" + end)
        + (",\"note\":\"" + note + '"');
  }

  private static Edit edit(int board, String operations) {
    return Edit.on(name(board), '[' + operations + ']');
  }

  private static String names(String prefix) {
    return IntStream.range(0, BERTHS)
        .mapToObj(i -> '"' + prefix + i + '"')
        .collect(joining(",", "[", "]"));
  }

  @Override
  public void close() {
    timer.shutdownNow();
    client.close();
  }
}
