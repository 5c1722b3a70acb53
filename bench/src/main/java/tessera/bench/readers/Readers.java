package tessera.bench.readers;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.PrintStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import tessera.bench.load.Retry;
import tessera.bench.workload.Step;
import tessera.client.BoardPage;
import tessera.client.Feed;
import tessera.client.Session;
import tessera.client.TesseraClient;

/** Takes the steps in turn, and prints a line for each. */
public final class Readers implements AutoCloseable {
  /** So many readers ask questions, and each rests for this long after an answer. */
  private static final int ASKERS = 4;

  private static final long REST_NANOS = 50_000_000;

  private final String glob;
  private final List<TesseraClient> clients = new ArrayList<>();
  private final List<Session> sessions = new ArrayList<>();
  private final List<FeedConsumer> consumers = new ArrayList<>();
  private boolean sawWrongAnswer;
  private boolean allHeld = true;

  /** Each reader has a client of its own, which picks one of all the cluster's servers. */
  public Readers(List<URI> seeds, String token, String glob, List<Feed> feeds) {
    this.glob = glob;
    for (int i = 0; i < Math.max(feeds.size(), ASKERS); i++) {
      clients.add(TesseraClient.builder(seeds, () -> token).build());
      sessions.add(clients.get(i).openSession());
      Retry.of(sessions.get(i)::placement).join();
      if (i < feeds.size()) {
        consumers.add(new FeedConsumer(sessions.get(i), feeds.get(i)));
      }
    }
  }

  /** A line begins with the step's name and times, in the form that {@code bench phases} takes. */
  public void take(List<Step> steps, long startMillis, PrintStream out)
      throws InterruptedException {
    for (Step step : steps) {
      long fromMillis = startMillis + SECONDS.toMillis(step.fromSecond());
      Thread.sleep(Math.max(0, fromMillis - System.currentTimeMillis()));
      var finding = new Finding();
      take(step, fromMillis + SECONDS.toMillis(step.seconds()), finding);
      boolean held = finding.isWithin(step.action().limitMillis);
      allHeld &= held;
      sawWrongAnswer |= finding.isWrong();
      String phase = step.action() + ":" + fromMillis / 1_000 + ":+" + step.seconds();
      out.println(phase + finding + (held ? "" : " MISSED"));
    }
  }

  private void take(Step step, long endMillis, Finding finding) {
    Session first = sessions.get(0);
    List<Questions> askers =
        sessions.stream().limit(ASKERS).map(it -> new Questions(it, finding)).toList();
    switch (step.action()) {
      case CALM -> {}
      case CATCH_UP, FOLLOW -> {
        long beganMillis = System.currentTimeMillis();
        repeat(consumers, it -> it.readPage(finding), 0, endMillis, finding);
        FeedConsumer.sumUp(consumers, beganMillis, finding);
      }
      case PAST -> {
        List<BoardPage.Board> boards = Questions.busiestFirst(first, glob);
        repeat(askers, it -> it.pastOfAny(boards), REST_NANOS, endMillis, finding);
      }
      case LIST -> {
        List<BoardPage.Board> boards = Questions.busiestFirst(first, glob);
        repeat(askers, it -> it.pageAfterAny(glob, boards), REST_NANOS, endMillis, finding);
      }
      case SEARCH -> {
        try (var own = OwnBoard.withOneCall(first)) {
          repeat(askers, it -> it.searchFor(own), REST_NANOS, endMillis, finding);
        }
      }
      case SEARCH_ALL ->
          repeat(askers, it -> it.searchEverywhere(glob), REST_NANOS, endMillis, finding);
      case LARGEST -> {
        try (var own = OwnBoard.largest(first)) {
          long untilMillis = System.currentTimeMillis() + SECONDS.toMillis(step.seconds());
          repeat(
              askers.subList(0, 1), it -> it.past(own.name, own.anySeq()), 0, untilMillis, finding);
        }
      }
    }
  }

  /** Gives each reader a thread, on which it acts at least once, and again until the end. */
  private static <T> void repeat(
      List<T> readers, Consumer<T> action, long restNanos, long endMillis, Finding finding) {
    Consumer<T> loop =
        reader -> {
          do {
            try {
              action.accept(reader);
            } catch (CompletionException e) {
              finding.onFailure(e);
            }
            LockSupport.parkNanos(restNanos);
          } while (System.currentTimeMillis() < endMillis);
        };
    CompletableFuture.allOf(
            readers.stream()
                .map(it -> CompletableFuture.runAsync(() -> loop.accept(it), Readers::inThread))
                .toArray(CompletableFuture[]::new))
        .join();
  }

  private static void inThread(Runnable work) {
    new Thread(work, "reader").start();
  }

  public boolean sawWrongAnswer() {
    return sawWrongAnswer;
  }

  public boolean allHeld() {
    return allHeld;
  }

  @Override
  public void close() {
    clients.forEach(TesseraClient::close);
  }
}
