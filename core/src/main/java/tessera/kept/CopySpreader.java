package tessera.kept;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.Member;
import tessera.group.api.SetAsideCopy;
import tessera.group.store.SetAsideCopies;
import tessera.runtime.Backoff;
import tessera.runtime.Clock;

/**
 * Keeps each of this lane's kept copies and frozen replicas on {@linkplain Report.KeptCopy#HOLDERS
 * three} servers. It asks for a plan every few seconds, and follows it for a few copies at a time.
 * It stores nothing, so a crash only makes it begin again.
 *
 * <p>A server that is drained gives a copy up once two that stay have just said that their disks
 * have all that this one's may have, log and history. A server that is leaving says that of no
 * copy, so two holders cannot each rely on the other. One that stays gives up a part of a copy to a
 * server that has more, so that it can get the whole.
 */
public final class CopySpreader {
  /** Most copies turn out to be redundant before the first round. */
  private static final long PAUSE_NANOS = SECONDS.toNanos(3);

  private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(24);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final int COPIES_PER_PLAN = 1_000;
  private static final int LEAST_HEIRS = 2;

  /** So many small copies are under way at once, or one large one. */
  private static final int MAX_LOAD = 16;

  private static final int SMALL_BYTES = 64 << 10;

  private final Member self;
  private final KeptCopies copies;
  private final SetAsideCopies setAside;
  private final CopyCalls calls;
  private final Clock clock;
  private final Clock.Timer timer;
  private final ArrayDeque<String> unplanned = new ArrayDeque<>();
  private final ArrayDeque<Report.CopyPlan.Order> orders = new ArrayDeque<>();
  private final Backoff pause = new Backoff(PAUSE_NANOS, MAX_PAUSE_NANOS);
  private long transfers;
  private boolean isRunning;
  private boolean hasTransferFailed;

  /** Small copies mostly wait for syncs, but a link may be too narrow for many at once. */
  private int window = MAX_LOAD;

  private int load;

  public CopySpreader(
      Member self, KeptCopies copies, SetAsideCopies setAside, CopyCalls calls, Clock clock) {
    this.self = self;
    this.copies = copies;
    this.setAside = setAside;
    this.calls = calls;
    this.clock = clock;
    this.timer = clock.timer(this::step);
  }

  /** A lane without kept copies has no timer. */
  public void start() {
    copies.addListener(this::wake);
    wake();
  }

  private void wake() {
    if (!isRunning) {
      isRunning = true;
      proceed();
    }
  }

  private void proceed() {
    timer.setAfter(0);
  }

  private void step() {
    while (!orders.isEmpty() && (load == 0 || load + loadOf(orders.getFirst()) <= window)) {
      Report.CopyPlan.Order order = orders.removeFirst();
      int share = loadOf(order);
      load += share;
      follow(order, () -> unload(share));
    }
    if (load > 0 || !orders.isEmpty()) {
      return;
    }
    timer.cancel();
    if (unplanned.isEmpty()) {
      endRound();
    } else {
      askForPlan();
    }
  }

  private int loadOf(Report.CopyPlan.Order order) {
    LocalCopy kept = copies.find(order.board());
    return kept != null && kept.copy.bytes() > SMALL_BYTES ? MAX_LOAD : 1;
  }

  private void unload(int share) {
    load -= share;
    proceed();
  }

  private void endRound() {
    List<String> names = copies.namesToSpread();
    isRunning = !names.isEmpty();
    if (isRunning) {

      unplanned.addAll(names);
      copies.onChanged(); // Nothing else tells of history that has been found damaged.

      pause.onAttempt(!hasTransferFailed);
      hasTransferFailed = false;
      timer.setAfter(pause.nanos());
    }
  }

  private void askForPlan() {
    var names = new ArrayList<String>();
    while (names.size() < COPIES_PER_PLAN && !unplanned.isEmpty()) {
      names.add(unplanned.removeFirst());
    }
    calls.inquire(
        new Command.PlanCopies(self.server(), names),
        deadline(),
        answer -> {
          if (answer instanceof Report.CopyPlan plan) {
            orders.addAll(plan.orders());
          }
          proceed();
        });
  }

  private void follow(Report.CopyPlan.Order order, Runnable done) {
    order.targets().forEach(calls.addresses()::learn);
    order.heirs().forEach(calls.addresses()::learn);
    LocalCopy kept = copies.find(order.board());
    if (kept == null) {
      done.run();
    } else if (kept.copy.isInPlace()) {
      // Its board may yet have to go on from it, so it is never given up.
      send(kept, order.targets(), order.missing(), done);
    } else if (order.isDeleted()) {
      copies.release(kept, SetAsideCopy.Cause.DELETED, 0);
      done.run();
    } else {
      send(
          kept,
          order.targets(),
          order.missing(),
          () -> leave(kept, order.heirs(), new ArrayList<>(), done));
    }
  }

  private void send(LocalCopy kept, List<Report.Site> targets, int missing, Runnable then) {
    CopySummary summary = kept.summary;
    if (missing == 0 || targets.isEmpty() || summary == null || !kept.history.isChecked()) {
      then.run();
      return;
    }
    List<Report.Site> others = targets.subList(1, targets.size());
    boolean wasCovered = kept.isCovered;
    Consumer<CopySender.Outcome> done =
        outcome -> {
          // This server has had a round to find the same, so its copy stays and needs holders.
          boolean isDisputed =
              outcome == CopySender.Outcome.COVERED && wasCovered && !kept.copy.isInPlace();
          kept.isCovered = outcome == CopySender.Outcome.COVERED;
          boolean isFailed = outcome == CopySender.Outcome.FAILED;
          window = isFailed ? Math.max(1, window / 2) : Math.min(MAX_LOAD, window + 1);
          hasTransferFailed |= isFailed || outcome == CopySender.Outcome.UNREADABLE;
          if (isFailed || outcome == CopySender.Outcome.TAKEN) {
            send(kept, others, isFailed ? missing : missing - 1, then);
          } else if (isDisputed) {
            send(kept, others, missing, () -> reexamine(kept, then));
          } else {
            reexamine(kept, then);
          }
        };
    String transfer = self.server().name() + "/" + self.incarnation() + "/" + ++transfers;
    new CopySender(
            kept,
            summary,
            setAside.open(kept.copy),
            transfer,
            kept.copy.isInPlace() ? clock.wallMillis() : kept.copy.wallMillis(),
            targets.get(0).server(),
            () -> kept.equals(copies.find(kept.name)),
            calls,
            done)
        .start();
  }

  private void reexamine(LocalCopy kept, Runnable then) {
    copies.reexamine(kept);
    then.run();
  }

  private void leave(
      LocalCopy kept, List<Report.Site> heirs, List<Report.CopyHeld> proofs, Runnable done) {
    if (heirs.isEmpty()) {
      if (mayGiveUp(kept, proofs)) {
        copies.release(kept, SetAsideCopy.Cause.REPLACED, 0);
      } else if (!proofs.isEmpty() && !kept.atLeast().equals(kept.atMost())) {
        copies.reexamine(kept);
      }
      done.run();
      return;
    }
    calls.ask(
        heirs.get(0).server(),
        kept.name,
        new Command.CheckCopy(kept.name),
        deadline(),
        answer -> {
          if (answer instanceof Report.CopyHeld held) {
            proofs.add(held);
          }
          leave(kept, heirs.subList(1, heirs.size()), proofs, done);
        });
  }

  private boolean mayGiveUp(LocalCopy kept, List<Report.CopyHeld> proofs) {
    Stream<Report.CopyHeld> haveAll = proofs.stream().filter(it -> it.includes(kept.atMost()));
    return calls.isStaying()
        ? kept.history.isChecked() && haveAll.anyMatch(it -> !kept.atLeast().includes(it))
        : haveAll.count() >= LEAST_HEIRS;
  }

  private long deadline() {
    return calls.deadlines().nanos() + TIMEOUT_NANOS;
  }
}
