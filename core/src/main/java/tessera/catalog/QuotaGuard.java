package tessera.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.CatalogAnswer.Sums;
import tessera.api.CatalogRequest.SumHeads;
import tessera.api.Globs;
import tessera.api.Quota;
import tessera.api.Request;
import tessera.api.Siblings;
import tessera.base.Formats;
import tessera.board.BoardTable;
import tessera.directory.DirectoryMirror;
import tessera.runtime.Clock;

/**
 * Holds one lane to its server's {@link Quota}s. Servers may differ in their quotas and sums, so
 * these only refuse a request before it is multicast, and never decide an outcome.
 */
public final class QuotaGuard {
  private static final long TICK_NANOS = SECONDS.toNanos(1);

  /** Each server asks for the sums, so those of a large fleet ask less often. */
  private static final long PERIOD_NANOS_PER_SERVER = MILLISECONDS.toNanos(200);

  private static final long MAX_PERIOD_NANOS = SECONDS.toNanos(10);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final Siblings<QuotaGuard> lanes;
  private final BoardTable boards;
  private final DirectoryMirror mirror;
  private final Catalog catalog;
  private final Clock clock;
  private Supplier<List<Quota>> quotas = List::of;
  private List<Quota> summed = List.of();
  private List<Quota> exceeded = List.of();
  private long nextSumNanos;
  private boolean isSumming;

  QuotaGuard(
      Siblings<QuotaGuard> lanes,
      BoardTable boards,
      DirectoryMirror mirror,
      Catalog catalog,
      Clock clock) {
    this.lanes = lanes;
    this.boards = boards;
    this.mirror = mirror;
    this.catalog = catalog;
    this.clock = clock;
  }

  /** Is called once on each lane. The supplier may change its answer at any time. */
  public void follow(Supplier<List<Quota>> source) {
    quotas = source;
    if (lanes.own() == 0) {
      tick();
    }
  }

  private void tick() {
    clock.timer(this::tick).setAfter(TICK_NANOS);
    List<Quota> limited =
        inForce().stream().filter(it -> it.maxBytes() != Quota.UNLIMITED).toList();
    setExceeded(exceeded.stream().filter(limited::contains).toList());
    if (limited.isEmpty()
        || isSumming
        || (limited.equals(summed) && clock.nanos() < nextSumNanos)) {
      return;
    }
    isSumming = true;
    summed = limited;
    nextSumNanos =
        clock.nanos()
            + Math.min(
                MAX_PERIOD_NANOS, PERIOD_NANOS_PER_SERVER * mirror.directory().positions().size());
    catalog.submit(
        new SumHeads(globsOf(limited), ""),
        clock.nanos() + TIMEOUT_NANOS,
        answer -> {
          isSumming = false;
          if (answer instanceof Sums found) {
            setExceeded(
                IntStream.range(0, limited.size())
                    .filter(i -> found.sums().get(i).bytes() > limited.get(i).maxBytes())
                    .mapToObj(limited::get)
                    .toList());
          }
        });
  }

  /** The heads that the sums need exist only in a finalized cluster. */
  private List<Quota> inForce() {
    return mirror.directory().format() >= Formats.BOARD_MARKS ? quotas.get() : List.of();
  }

  private void setExceeded(List<Quota> now) {
    if (!now.equals(exceeded)) {
      exceeded = now;
      List<String> globs = globsOf(now);
      lanes.tellAll(lane -> lane.boards.forbidGrowthOf(globs));
    }
  }

  private static List<String> globsOf(List<Quota> all) {
    return all.stream().map(Quota::boards).toList();
  }

  private List<Quota> quotasOf(String board) {
    return inForce().stream().filter(it -> Globs.matches(it.boards(), board)).toList();
  }

  /** Returns the answer to a request that sets too long a retention. */
  public @Nullable Answer objectionTo(Request.Retention request) {
    // A first wish only compares the days with those of a board that exists.
    return request.isFirstWish() ? null : objectionTo(request.board(), request.days());
  }

  private @Nullable Answer objectionTo(String board, int days) {
    return quotasOf(board).stream()
        .filter(quota -> days > quota.maxRetainDays())
        .findFirst()
        .map(
            quota ->
                overQuota(
                    quota, "keep their history for at most " + quota.maxRetainDays() + " days"))
        .orElse(null);
  }

  /** Passes a creation on, with a retention within the quotas, or else answers it. */
  public void admit(
      Request.CreateBoard request,
      long deadlineNanos,
      Consumer<Request.CreateBoard> admitted,
      Consumer<Answer> answer) {
    List<Quota> matching = quotasOf(request.board());
    if (matching.isEmpty()) {
      admitted.accept(request);
      return;
    }
    catalog.submit(
        new SumHeads(globsOf(matching), request.board()),
        deadlineNanos,
        given -> {
          if (!(given instanceof Sums found)) {
            answer.accept(given);
            return;
          }
          Answer objection = found.hasBoard() ? null : objectionTo(request, matching, found);
          long mostDays = matching.stream().mapToLong(Quota::maxRetainDays).min().orElseThrow();
          if (objection != null) {
            answer.accept(objection);
          } else if (request.retainDays() == 0 && mostDays < Request.Retention.DEFAULT_DAYS) {
            admitted.accept(request.retaining((int) mostDays));
          } else {
            admitted.accept(request);
          }
        });
  }

  private @Nullable Answer objectionTo(
      Request.CreateBoard request, List<Quota> matching, Sums found) {
    for (int i = 0; i < matching.size(); i++) {
      Quota quota = matching.get(i);
      Sums.Sum sum = found.sums().get(i);
      if (sum.boards() >= quota.maxBoards()) {
        return overQuota(
            quota,
            "number at most " + quota.maxBoards() + ", with those that are deleted and not purged");
      } else if (sum.bytes() + request.initJson().length > quota.maxBytes()) {
        return overQuota(
            quota, "take at most %d bytes, and take %d".formatted(quota.maxBytes(), sum.bytes()));
      }
    }
    return objectionTo(request.board(), request.retainDays());
  }

  private static Answer overQuota(Quota quota, String limit) {
    return new Answer.Invalid(
        Answer.Invalid.Reason.OVER_QUOTA, "the boards " + quota.boards() + " may " + limit);
  }
}
