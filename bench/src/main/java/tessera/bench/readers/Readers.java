package tessera.bench.readers;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.PrintStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import tessera.bench.load.Retry;
import tessera.bench.rig.Admin;
import tessera.bench.workload.Step;
import tessera.client.BoardPage;
import tessera.client.Feed;
import tessera.client.Placement;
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
  private final Admin admin;

  /** The servers whose counts are printed. Of several machines, only the first consumer's asks. */
  private Collection<URI> counted = List.of();

  private CompletableFuture<?> consuming = CompletableFuture.completedFuture(null);
  private volatile Finding present = new Finding();
  private boolean sawWrongAnswer;
  private boolean allHeld = true;

  /** Each reader has a client of its own, which picks one of all the cluster's servers. */
  public Readers(List<URI> seeds, String token, String glob, List<Feed> feeds) {
    this.glob = glob;
    this.admin = new Admin(token);
    for (int i = 0; i < Math.max(feeds.size(), ASKERS); i++) {
      clients.add(TesseraClient.builder(seeds, () -> token).build());
      sessions.add(clients.get(i).openSession());
      Placement placement = Retry.of(sessions.get(i)::placement).join();
      if (i < feeds.size()) {
        consumers.add(new FeedConsumer(sessions.get(i), feeds.get(i)));
        counted = feeds.get(i).part() == 0 ? placement.servers().values() : counted;
      }
    }
  }

  /** A line begins with the step's name and times, in the form that {@code bench phases} takes. */
  public void take(List<Step> steps, long startMillis, PrintStream out)
      throws InterruptedException {
    CompletableFuture<?> printing = CompletableFuture.completedFuture(null);
    present = new Finding();
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      long fromMillis = startMillis + SECONDS.toMillis(step.fromSecond());
      long endMillis = fromMillis + SECONDS.toMillis(step.seconds());
      sleepUntil(fromMillis);
      String phase = step.action() + ":" + fromMillis / 1_000 + ":+" + step.seconds();
      Finding finding = present;
      if (readsFeed(step)) {
        long feedSeconds =
            steps.stream().skip(i).takeWhile(Readers::readsFeed).mapToLong(Step::seconds).sum();
        CompletableFuture<FeedTimes> before = FeedTimes.read(admin, counted);
        consume(endMillis, fromMillis + SECONDS.toMillis(feedSeconds));
        if (!counted.isEmpty()) {
          printing =
              before
                  .thenCombine(FeedTimes.read(admin, counted), (then, now) -> now.since(then))
                  .thenAcceptBoth(printing, (times, unused) -> out.println(phase + times));
        }
      } else {
        take(step, endMillis, finding);
        present = new Finding();
      }
      boolean held = finding.isWithin(step.action().limitMillis);
      allHeld &= held;
      sawWrongAnswer |= finding.isWrong();
      out.println(phase + (readsFeed(step) ? " lag:" : "") + finding + (held ? "" : " MISSED"));
    }
    printing.join();
  }

  private static void sleepUntil(long millis) throws InterruptedException {
    Thread.sleep(Math.max(0, millis - System.currentTimeMillis()));
  }

  private static boolean readsFeed(Step step) {
    return step.action() == Step.Action.CATCH_UP || step.action() == Step.Action.FOLLOW;
  }

  /** The consumers do not pause between two steps of theirs, since that would show as lag. */
  private void consume(long stepEndMillis, long feedEndMillis) throws InterruptedException {
    long beganMillis = System.currentTimeMillis();
    if (consuming.isDone()) {
      consuming = start(consumers, it -> it.readPage(() -> present), 0, feedEndMillis);
    }
    if (stepEndMillis == feedEndMillis) {
      consuming.join();
    } else {
      sleepUntil(stepEndMillis);
    }
    Finding ended = present;
    present = new Finding();
    FeedConsumer.sumUp(consumers, beganMillis, ended);
  }

  private void take(Step step, long endMillis, Finding finding) {
    Session first = sessions.get(0);
    List<Questions> askers =
        sessions.stream().limit(ASKERS).map(it -> new Questions(it, finding)).toList();
    switch (step.action()) {
      case CALM, CATCH_UP, FOLLOW -> {}
      case PAST -> {
        List<BoardPage.Board> boards = Questions.busiestFirst(first, glob);
        repeat(askers, it -> it.pastOfAny(boards), REST_NANOS, endMillis);
      }
      case LIST -> {
        List<BoardPage.Board> boards = Questions.busiestFirst(first, glob);
        repeat(askers, it -> it.pageAfterAny(glob, boards), REST_NANOS, endMillis);
      }
      case SEARCH -> {
        try (var own = OwnBoard.withOneCall(first)) {
          repeat(askers, it -> it.searchFor(own), REST_NANOS, endMillis);
        }
      }
      case SEARCH_ALL -> repeat(askers, it -> it.searchEverywhere(glob), REST_NANOS, endMillis);
      case LARGEST -> {
        try (var own = OwnBoard.largest(first)) {
          long untilMillis = System.currentTimeMillis() + SECONDS.toMillis(step.seconds());
          repeat(askers.subList(0, 1), it -> it.past(own.name, own.anySeq()), 0, untilMillis);
        }
      }
    }
  }

  private <T> void repeat(List<T> readers, Consumer<T> action, long restNanos, long endMillis) {
    start(readers, action, restNanos, endMillis).join();
  }

  /** Gives each reader a thread, on which it acts at least once, and again until the end. */
  private <T> CompletableFuture<Void> start(
      List<T> readers, Consumer<T> action, long restNanos, long endMillis) {
    Consumer<T> loop =
        reader -> {
          do {
            try {
              action.accept(reader);
            } catch (CompletionException e) {
              present.onFailure(e);
            }
            LockSupport.parkNanos(restNanos);
          } while (System.currentTimeMillis() < endMillis);
        };
    return CompletableFuture.allOf(
        readers.stream()
            .map(it -> CompletableFuture.runAsync(() -> loop.accept(it), Readers::inThread))
            .toArray(CompletableFuture[]::new));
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
