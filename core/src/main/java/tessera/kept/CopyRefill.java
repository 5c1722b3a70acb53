package tessera.kept;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Siblings;
import tessera.base.Member;
import tessera.runtime.Backoff;

/**
 * Finds out when the kept copies that this server may have lost with a disk have their holders
 * again. Until then the server is not ready, or an operator who replaces disks in turn could
 * overtake the {@link CopySpreader}.
 *
 * <p>A new disk waits for all copies, since its registration has erased the record of those that it
 * had. Any other disk may be old or damaged, and waits for those that it was on record for and
 * lacks.
 */
public final class CopyRefill {
  private static final Logger LOG = LoggerFactory.getLogger(CopyRefill.class);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(2);
  private static final long LOG_GAP_NANOS = SECONDS.toNanos(60);
  private static final int COPIES_PER_QUESTION = 1_000;

  private final Member self;
  private final boolean isDiskNew;
  private final Siblings<KeptCopies> lanes;
  private final CopyCalls calls;
  private final Set<String> former = new TreeSet<>();
  private final Backoff pause = new Backoff(FIRST_PAUSE_NANOS, MAX_PAUSE_NANOS);
  private long loggedNanos;
  private boolean isAsking;
  private boolean isDone;

  public CopyRefill(Member self, boolean isDiskNew, Siblings<KeptCopies> lanes, CopyCalls calls) {
    this.self = self;
    this.isDiskNew = isDiskNew;
    this.lanes = lanes;
    this.calls = calls;
    this.loggedNanos = calls.deadlines().nanos();
  }

  /** Notes what a mirror that does not list this process yet has on record for its server. */
  public void noteRecord() {
    if (!isDiskNew && !isDone) {
      calls.mirror().directory().keptCopies().stream()
          .filter(copy -> copy.server().sameHost(self.server()))
          .forEach(copy -> former.add(copy.board()));
    }
  }

  /**
   * Returns whether the copies are made good. If not, it calls back when it is time to ask again.
   * The server must have joined.
   */
  public boolean isDone(Runnable askAgain) {
    if (!isDone && !isAsking) {
      isDone = !isDiskNew && former.isEmpty();
      isAsking = !isDone;
      if (isAsking) {
        // The answer may come at once, and the caller is not ready for that.
        calls.deadlines().after(0, () -> begin(askAgain));
      }
    }
    return isDone;
  }

  private void begin(Runnable askAgain) {
    if (isDiskNew) {
      ask(List.of(), askAgain);
      return;
    }
    List<String> all = List.copyOf(former);
    lanes.readAll(
        lane -> all.stream().filter(lane::knows).toList(),
        known -> {
          known.forEach(names -> names.forEach(former::remove));
          if (former.isEmpty()) {
            end(askAgain);
          } else {
            ask(former.stream().limit(COPIES_PER_QUESTION).toList(), askAgain);
          }
        });
  }

  private void ask(List<String> lacking, Runnable askAgain) {
    calls.inquire(
        new Command.PlanCopies(self.server(), lacking, self.incarnation()),
        calls.deadlines().nanos() + TIMEOUT_NANOS,
        answer -> {
          if (answer instanceof Report.CopyPlan plan && plan.awaited() == null) {
            lacking.forEach(former::remove);
            isDone = former.isEmpty();
            end(askAgain);
          } else {
            explain(answer);
            calls.deadlines().after(pause.next(), () -> end(askAgain));
          }
        });
  }

  private void explain(Answer answer) {
    long nowNanos = calls.deadlines().nanos();
    if (answer instanceof Report.CopyPlan plan && nowNanos - loggedNanos > LOG_GAP_NANOS) {
      loggedNanos = nowNanos;
      LOG.info("Not ready until the kept copy {} has its servers again", plan.awaited());
    }
  }

  private void end(Runnable askAgain) {
    isAsking = false;
    askAgain.run();
  }
}
