package tessera.group.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.UncheckedIOException;
import tessera.group.api.Application;
import tessera.group.message.LogEntry;
import tessera.group.message.Multicast;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;
import tessera.group.store.PendingMulticasts;
import tessera.log.UnreadableLogException;
import tessera.runtime.Clock;

/**
 * Computes a doubtful state again from the replica's own checkpoint and log, as a restart would,
 * when the peers have not mended it. With one of three members down they cannot: two that differ
 * have no majority, and a corrupt member cannot confirm the snapshot that it needs. A real restart
 * would be no way out, because the member would then no longer count as proven.
 *
 * <p>A checkpoint was confirmed before it was logged, so the result is an independent vote. The
 * replica serves again only when a majority has agreed with it.
 *
 * <p>The replay takes one turn, so that nothing sees the application at an earlier position. That
 * holds up the whole server, so it is a last resort.
 *
 * <p>A sole survivor replays too, before it begins its era. Nobody is left to compare its state
 * with, and every later member gets a copy of it.
 */
public final class LocalReplay {
  /** How long a replica that knows its state to be wrong waits for a peer's snapshot. */
  private static final long DIVERGED_NANOS = SECONDS.toNanos(5);

  /**
   * How long a replica whose state may well be right waits for a majority. That is long enough for
   * the member that can decide to restart. A {@linkplain DivergenceDetector#isStalemate stalemate}
   * ends the first such wait.
   */
  private static final long DISPUTED_NANOS = SECONDS.toNanos(30);

  /** The wait doubles after each replay, which cannot help an application that is at fault. */
  private static final int MAX_DOUBLINGS = 10;

  private final Application application;
  private final GroupLog groupLog;
  private final PendingMulticasts pendingMulticasts;
  private final DivergenceDetector divergenceDetector;
  private final StepTrigger trigger;
  private final byte[] initialState;
  private long sinceNanos = Clock.NEVER;
  private boolean hadDiverged;
  private int replays;
  private boolean isRestored;
  private int rebuiltEra;
  private long checkedPosition;

  /** The application must still be in the state of position 0. */
  public LocalReplay(
      Application application,
      GroupLog groupLog,
      PendingMulticasts pendingMulticasts,
      DivergenceDetector divergenceDetector,
      StepTrigger trigger) {
    this.application = application;
    this.groupLog = groupLog;
    this.pendingMulticasts = pendingMulticasts;
    this.divergenceDetector = divergenceDetector;
    this.trigger = trigger;
    this.initialState = application.unshared(application.snapshot());
  }

  /** Is called after delivery, when no message is deferred. */
  public void step() {
    if (!divergenceDetector.needsReplay()) {
      sinceNanos = Clock.NEVER;
      replays = 0;
      return;
    }
    if (sinceNanos == Clock.NEVER || hadDiverged != divergenceDetector.hasDiverged()) {
      sinceNanos = trigger.nowNanos();
      hadDiverged = divergenceDetector.hasDiverged();
    }
    long waitNanos = hadDiverged ? DIVERGED_NANOS : DISPUTED_NANOS;
    if ((replays == 0 && divergenceDetector.isStalemate())
        || trigger.isPast(sinceNanos + (waitNanos << Math.min(replays, MAX_DOUBLINGS)))) {
      replays++;
      sinceNanos = Clock.NEVER;
      replay();
      trigger.wake();
    }
  }

  /** Is called in each full step of a replica that is to begin this era alone. */
  public void beforeEraAlone(int era) {
    if (era <= rebuiltEra) {
      return;
    }
    rebuiltEra = era;
    if (canReplay()) {
      replay();
    }
  }

  /** The state in memory is the last good copy if the disk's is incomplete, or does not fit. */
  private boolean canReplay() {
    checkedPosition = 0;
    try {
      groupLog.replayDelivered(
          checkpoint -> {
            long bytes = application.memoryForSnapshot(checkpoint.state());
            boolean fits = bytes == 0 || application.hasMemoryFor(bytes);
            checkedPosition = fits ? checkpoint.position() : -1;
          },
          entry ->
              checkedPosition = entry.position() == checkedPosition + 1 ? entry.position() : -1);
    } catch (UnreadableLogException | UncheckedIOException e) {
      return false;
    }
    return checkedPosition > 0 && checkedPosition == groupLog.deliveredPosition();
  }

  private void replay() {
    boolean wasSound = !divergenceDetector.isInDoubt();
    long formerDigest = application.digest();
    isRestored = false;
    try {
      groupLog.replayDelivered(checkpoint -> restore(checkpoint.state()), this::deliver);
      if (!wasSound || application.digest() != formerDigest) {
        divergenceDetector.onReplayed();
      }
    } catch (UnreadableLogException | UncheckedIOException e) {
      if (isRestored) {
        divergenceDetector.onReplayFailed();
      }
    }
  }

  private void restore(byte[] state) {
    isRestored = true;
    pendingMulticasts.abandonAndAnnounce(); // A restore voids the application's tickets.
    application.restore(application.unshared(state));
  }

  private void deliver(LogEntry entry) {
    if (!isRestored) {
      restore(initialState);
    }
    if (entry instanceof LogEntry.ViewStart start) {
      application.onView(start.position(), start.view());
    } else if (entry instanceof LogEntry.Message message
        && message.multicast().audience() == Multicast.Audience.APPLICATION) {
      application.onMessage(
          message.position(),
          application.unshared(message.multicast().payload()),
          Application.NO_TICKET);
    }
  }
}
