package tessera.sim.scale;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.FeedCursor;
import tessera.api.FeedEvent;
import tessera.sim.check.HonestErrors;
import tessera.sim.check.Violation;

/**
 * Consumers that share the feed of all boards from the present on. Each stays with one server, and
 * checks that it misses and repeats no edit.
 */
final class FeedConsumers {
  private static final String PROMISE = "a consumer misses and repeats nothing";
  private static final long WAIT_MILLIS = 1_000;
  private static final long TIMEOUT_MILLIS = 6_000;
  private static final int SEGMENT_BYTES = 1_448;

  /** A consumer takes this long for each event before it asks again. */
  private static final long NANOS_PER_EVENT = 10_000;

  /** What all consumers got in one interval. The times are in ascending order. */
  record Reading(long[] lagNanos, long[] pageNanos, long states, long unavailable, long refusals) {
    long lagMillis(int percent) {
      return Sample.percentileMillis(lagNanos, percent);
    }

    String toText(int seconds) {
      return String.format(
          Locale.ROOT,
          "  feed: %d edits/s, lag %d/%d/%d ms, %d pages of %d/%d ms, %d states, %d unavailable,"
              + " %d refused",
          lagNanos.length / seconds,
          lagMillis(50),
          lagMillis(99),
          lagMillis(100),
          pageNanos.length,
          Sample.percentileMillis(pageNanos, 50),
          Sample.percentileMillis(pageNanos, 99),
          states,
          unavailable,
          refusals);
    }
  }

  private final LockstepCluster fleet;
  private final Map<String, Long> seqs = new HashMap<>();
  private final List<Long> lagNanos = new ArrayList<>();
  private final List<Long> pageNanos = new ArrayList<>();
  private long states;
  private long unavailable;
  private long refusals;
  private boolean haveBegun;

  FeedConsumers(LockstepCluster fleet) {
    this.fleet = fleet;
  }

  void start(int count, long seed) {
    haveBegun = true;
    var servers = new ArrayList<>(fleet.machines());
    Collections.shuffle(servers, new Random(seed));
    for (int i = 0; i < count; i++) {
      var selection = new BoardSelection("*", new BoardSelection.Part(i, count), List.of("*"));
      new Reader(selection, servers.get(i % servers.size())).ask();
    }
  }

  /** Returns what has come since the last call, or null before the start. */
  @Nullable Reading read() {
    var reading = new Reading(drain(lagNanos), drain(pageNanos), states, unavailable, refusals);
    states = unavailable = refusals = 0;
    return haveBegun ? reading : null;
  }

  private static long[] drain(List<Long> nanos) {
    long[] ascending = nanos.stream().mapToLong(Long::longValue).sorted().toArray();
    nanos.clear();
    return ascending;
  }

  private final class Reader {
    private final BoardSelection selection;
    private final SimulatedMachine server;
    private @Nullable FeedCursor cursor;

    Reader(BoardSelection selection, SimulatedMachine server) {
      this.selection = selection;
      this.server = server;
    }

    void ask() {
      long askedNanos = fleet.timeline().nanos();
      server.submitInTurn(
          new CatalogRequest.Changes(selection, cursor, true, WAIT_MILLIS),
          TIMEOUT_MILLIS,
          reply -> {
            long bytes = reply.answer() instanceof CatalogAnswer page ? page.bytes() : 0;
            for (; bytes > SEGMENT_BYTES; bytes -= SEGMENT_BYTES) {
              server.writeToClient(new CostedEventLoop.Connection(), () -> {});
            }
            server.toClient((Answer given) -> onAnswer(given, askedNanos)).accept(reply.answer());
          });
    }

    private void onAnswer(Answer given, long askedNanos) {
      if (given instanceof CatalogAnswer.Page page) {
        pageNanos.add(fleet.timeline().nanos() - askedNanos);
        page.events().forEach(event -> fleet.runCheck(() -> take(event)));
        unavailable += page.unavailable().size();
        cursor = page.cursor();
        fleet.timeline().after(NANOS_PER_EVENT * page.events().size(), this::ask);
      } else {
        fleet.runCheck(
            () -> Violation.require(given instanceof Answer.Refused, PROMISE, "it got %s", given));
        refusals++;
        fleet.timeline().after(SECONDS / 10, this::ask);
      }
    }

    private void take(FeedEvent event) {
      if (event instanceof FeedEvent.Edit applied) {
        long seq = applied.edit().seq();
        Long last = seqs.put(event.board(), seq);
        Violation.require(last != null && last + 1 == seq, PROMISE, "%s after %s", event, last);
        long madeNanos = (applied.edit().timeMillis() - HonestErrors.EPOCH_MILLIS) * MILLIS;
        lagNanos.add(fleet.timeline().nanos() - madeNanos);
      } else {
        boolean isFirst =
            event instanceof FeedEvent.State given
                && seqs.put(event.board(), given.state().seq()) == null;
        Violation.require(isFirst, PROMISE, "it got %s", event);
        states++;
      }
    }
  }
}
