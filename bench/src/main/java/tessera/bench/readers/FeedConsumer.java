package tessera.bench.readers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.bench.report.LatencyHistogram;
import tessera.bench.workload.Step;
import tessera.client.Changes;
import tessera.client.Event;
import tessera.client.Feed;
import tessera.client.Session;

/**
 * Reads one part of the feed, and checks that no edit is missed or repeated. An edit's lag is taken
 * from its {@code time}, so this machine's clock must agree with the servers'.
 */
final class FeedConsumer {
  private static final Duration WAIT = Duration.ofSeconds(1);

  private final Session session;
  private final Feed feed;
  private final Map<String, Long> seqs = new HashMap<>();
  private @Nullable String cursor;
  private final List<Long> pageNanos = new ArrayList<>();
  private long edits;
  private long states;
  private long unavailable;
  private long behind;

  /** When the last page came that had a state, or an edit that was too late. */
  private long lastLateMillis;

  FeedConsumer(Session session, Feed feed) {
    this.session = session;
    this.feed = feed;
  }

  /** The page counts for the step in which it arrives. */
  void readPage(Supplier<Finding> present) {
    long askedNanos = System.nanoTime();
    Changes page = session.changes(feed, cursor, WAIT).join();
    take(page, System.nanoTime() - askedNanos, present.get());
  }

  private synchronized void take(Changes page, long waitedNanos, Finding finding) {
    long nowMillis = System.currentTimeMillis();
    for (Changes.Change change : page.events()) {
      if (change instanceof Changes.Edited edited) {
        Event.Applied edit = edited.edit();
        Long last = seqs.put(edit.board(), edit.seq());
        if (last == null || last + 1 != edit.seq()) {
          finding.require(false, edit.board() + ": edit " + edit.seq() + " follows " + last);
        }
        long lagMillis = nowMillis - edit.time();
        finding.onAnswer(MILLISECONDS.toNanos(lagMillis));
        lastLateMillis = lagMillis > Step.Action.FOLLOW.limitMillis ? nowMillis : lastLateMillis;
        edits++;
      } else if (change instanceof Changes.State state) {
        Long last = seqs.put(state.board(), state.seq());
        finding.require(last == null, state.board() + ": a " + state.reason() + " follows " + last);
        lastLateMillis = nowMillis;
        states++;
      }
    }
    cursor = page.cursor();
    pageNanos.add(waitedNanos);
    unavailable += page.unavailable().size();
    behind = page.behind();
  }

  /** What one consumer has got in a step. */
  private record Counts(
      List<Long> pageNanos,
      long edits,
      long states,
      long unavailable,
      long behind,
      long lateMillis) {}

  private synchronized Counts takeCounts() {
    var counts =
        new Counts(List.copyOf(pageNanos), edits, states, unavailable, behind, lastLateMillis);
    pageNanos.clear();
    edits = states = unavailable = 0;
    return counts;
  }

  /** Reports on the step that began then, and begins the counts afresh. */
  static void sumUp(List<FeedConsumer> consumers, long beganMillis, Finding finding) {
    double seconds = (System.currentTimeMillis() - beganMillis) / 1e3;
    List<Counts> all = consumers.stream().map(FeedConsumer::takeCounts).toList();
    long lateMillis = all.stream().mapToLong(Counts::lateMillis).max().orElse(0);
    var pages = new LatencyHistogram();
    all.forEach(it -> it.pageNanos().forEach(pages::add));
    finding.remark(
        "%.0f edits/s, %.1f pages/s of %.0f/%.0f ms, %d states, %d unavailable, late for %.1f s,"
            + " ends %d behind, of which %d at one consumer",
        all.stream().mapToLong(Counts::edits).sum() / seconds,
        pages.count() / seconds,
        pages.count() == 0 ? 0 : pages.millisAt(50),
        pages.count() == 0 ? 0 : pages.millisAt(99),
        all.stream().mapToLong(Counts::states).sum(),
        all.stream().mapToLong(Counts::unavailable).sum(),
        Math.max(0, lateMillis - beganMillis) / 1e3,
        all.stream().mapToLong(Counts::behind).sum(),
        all.stream().mapToLong(Counts::behind).max().orElse(0));
  }
}
