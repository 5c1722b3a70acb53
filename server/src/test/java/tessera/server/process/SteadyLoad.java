package tessera.server.process;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.client.BoardSpec;
import tessera.client.Edit;
import tessera.client.Event;
import tessera.client.Outcome;
import tessera.client.Session;
import tessera.client.TesseraClient;
import tessera.server.testing.Await;

/**
 * Sends edits through the Java client at a fixed rate, whatever the servers do. The first boards
 * get most of them, and one in ten names two boards. Each writes its own number, so the boards'
 * histories show any edit that was lost, repeated or given another {@code seq}.
 */
final class SteadyLoad implements AutoCloseable {
  private static final int SESSIONS = 8;

  /** A key comes round again only long after its last edit, so no edit meets another's hold. */
  private static final int KEYS = 50_000;

  private record Result(String phase, String ops, Outcome outcome, long waitMillis) {}

  private final TesseraClient client;
  private final List<Session> sessions;
  private final List<String> boards;
  private final int rate;
  private final Random random = new Random();
  private final List<CompletableFuture<Result>> sent = new ArrayList<>();
  private final AtomicInteger answered = new AtomicInteger();
  private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();
  private final ScheduledFuture<?> sending;
  private volatile String phase = "warm up";

  SteadyLoad(ProcessCluster cluster, int boardCount, int rate) throws Exception {
    String token = cluster.token("--subject=load", "--admin");
    var seeds = cluster.servers.stream().map(it -> URI.create("http://" + it.advertised)).toList();
    this.client = TesseraClient.builder(seeds, () -> token).build();
    this.sessions = IntStream.range(0, SESSIONS).mapToObj(i -> client.openSession()).toList();
    this.boards = IntStream.range(0, boardCount).mapToObj(i -> "load-" + i).toList();
    this.rate = rate;
    for (String board : boards) {
      sessions.get(0).createBoard(board, new BoardSpec("json", 3, "{}")).get();
    }
    this.sending =
        sender.scheduleAtFixedRate(this::send, 0, SECONDS.toNanos(1) / rate, NANOSECONDS);
  }

  /** Names the phase under which the next edits are reported. */
  void begin(String name) {
    phase = name;
  }

  /** Waits until another second's edits have been answered. */
  void awaitProgress() throws Exception {
    int target = answered.get() + rate;
    Await.until("edits are answered", () -> answered.get() >= target);
  }

  /** Checks that every edit was confirmed, and that the histories have exactly those edits. */
  void stopAndVerify() throws Exception {
    assertThat(sending.cancel(false)).as("the load was still running").isTrue();
    sender.submit(() -> {}).get();
    var confirmed = new TreeMap<String, Map<Long, String>>();
    boards.forEach(board -> confirmed.put(board, new TreeMap<>()));
    for (CompletableFuture<Result> edit : sent) {
      Result result = edit.get(Await.PATIENCE.toSeconds(), SECONDS);
      assertThat(result.outcome()).as(result.phase()).isInstanceOf(Outcome.Confirmed.class);
      ((Outcome.Confirmed) result.outcome())
          .seqs()
          .forEach(
              (board, seq) -> assertThat(confirmed.get(board).put(seq, result.ops())).isNull());
    }
    for (String board : boards) {
      assertThat(historyOf(board)).as(board).isEqualTo(confirmed.get(board));
    }
  }

  /** Returns the edits' waits in milliseconds, by phase. */
  Map<String, LongSummaryStatistics> waits() {
    return sent.stream()
        .map(CompletableFuture::join)
        .collect(
            Collectors.groupingBy(
                Result::phase, LinkedHashMap::new, Collectors.summarizingLong(Result::waitMillis)));
  }

  private Map<Long, String> historyOf(String board) throws Exception {
    var history = new TreeMap<Long, String>();
    List<Event.Applied> page;
    do {
      page = sessions.get(0).history(board, history.isEmpty() ? 0 : history.lastKey(), 1_000).get();
      page.forEach(edit -> history.put(edit.seq(), edit.ops()));
    } while (!page.isEmpty());
    return history;
  }

  private void send() {
    int number = sent.size();
    String ops =
        "[{\"op\":\"add\",\"path\":\"/k%d\",\"value\":%d}]".formatted(number % KEYS, number);
    int board = (int) (boards.size() * Math.pow(random.nextDouble(), 3));
    Edit edit = Edit.on(boards.get(board), ops);
    if (number % 10 == 0) {
      edit = edit.and(boards.get((board + 1) % boards.size()), ops);
    }
    String phaseThen = phase;
    long startNanos = System.nanoTime();
    sent.add(
        sessions
            .get(number % SESSIONS)
            .editUnordered(edit)
            .whenComplete((outcome, failure) -> answered.incrementAndGet())
            .thenApply(
                outcome ->
                    new Result(
                        phaseThen,
                        ops,
                        outcome,
                        NANOSECONDS.toMillis(System.nanoTime() - startNanos))));
  }

  @Override
  public void close() {
    sender.shutdownNow();
    client.close();
  }
}
