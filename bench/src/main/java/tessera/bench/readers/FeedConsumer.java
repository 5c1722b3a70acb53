package tessera.bench.readers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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
  private long pages;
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

  void readPage(Finding finding) {
    Changes page = session.changes(feed, cursor, WAIT).join();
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
    pages++;
    unavailable += page.unavailable().size();
    behind = page.behind();
  }

  /** Reports on the step that began then, and begins the counts afresh. */
  static void sumUp(List<FeedConsumer> all, long beganMillis, Finding finding) {
    double seconds = (System.currentTimeMillis() - beganMillis) / 1e3;
    long lateMillis = all.stream().mapToLong(it -> it.lastLateMillis).max().orElse(0);
    finding.remark(
        "%.0f edits/s, %.1f pages/s, %d states, %d unavailable, late for %.1f s, ends %d behind",
        all.stream().mapToLong(it -> it.edits).sum() / seconds,
        all.stream().mapToLong(it -> it.pages).sum() / seconds,
        all.stream().mapToLong(it -> it.states).sum(),
        all.stream().mapToLong(it -> it.unavailable).sum(),
        Math.max(0, lateMillis - beganMillis) / 1e3,
        all.stream().mapToLong(it -> it.behind).sum());
    all.forEach(it -> it.pages = it.edits = it.states = it.unavailable = 0);
  }
}
