package tessera.group.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.group.api.Application;
import tessera.group.message.GroupSnapshot;
import tessera.group.message.LogEntry;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;
import tessera.runtime.Clock;

/**
 * The only way out of a replica's memory for its state, to its disk or to a peer. <b>No state
 * leaves until a second member has vouched for it.</b>
 *
 * <p>Every replica is thus a right state plus its own work on the log, and so an independent
 * witness in an {@link DivergenceDetector}. Were a wrong state copied before anyone had noticed, it
 * would have two votes, and the right one would be rebuilt from it.
 *
 * <p>A follower is vouched for all the time, by the digests that its sequencer sends anyway. A
 * member that is not calls an audit, takes a <em>draft</em> at the call, and logs that once it is
 * upheld. A member that nobody can vouch for still has its last checkpoint, and the log after it.
 */
public final class Checkpointer {
  /** Checkpoints add at most a quarter to what a group writes. */
  private static final int LOGGED_BYTES_PER_CHECKPOINT_BYTE = 4;

  /**
   * A few busy groups would make most of the checkpoints, though they add little to a restart's
   * replay. So one that follows another within {@link
   * tessera.group.api.GroupSettings#checkpointGapNanos} waits for so many times as much.
   */
  private static final int RECENT_FACTOR = 8;

  /** Long enough for a digest that is on its way, which saves the call. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(50);

  /** A draft keeps every later entry in memory, so it does not wait for absent witnesses. */
  private static final long DRAFT_NANOS = SECONDS.toNanos(2);

  private final Application application;
  private final GroupLog groupLog;
  private final DivergenceDetector divergenceDetector;
  private final GroupResources resources;
  private final StepTrigger trigger;
  private long lastPosition;
  private long lastBytes;
  private long bytesSinceLast;
  private long dueBytes;
  private long recentUntilNanos;
  private boolean isWanted;
  private long dueSinceNanos = Clock.NEVER;
  private @Nullable GroupSnapshot draft;
  private long draftedNanos;

  public Checkpointer(
      Application application,
      GroupLog groupLog,
      DivergenceDetector divergenceDetector,
      GroupResources resources,
      StepTrigger trigger) {
    this.application = application;
    this.groupLog = groupLog;
    this.divergenceDetector = divergenceDetector;
    this.resources = resources;
    this.trigger = trigger;
    this.dueBytes = usualBytes();
  }

  void onDelivered(LogEntry entry) {
    bytesSinceLast += entry.weight();
    if (trigger.nowNanos() >= recentUntilNanos) {
      dueBytes = usualBytes();
    }
  }

  /** The log's checkpoint is now this one, or is about to be. */
  void onLogged(GroupSnapshot snapshot) {
    lastPosition = snapshot.position();
    lastBytes = snapshot.state().length;
    bytesSinceLast = 0;
    dueBytes = usualBytes() * RECENT_FACTOR;
    recentUntilNanos = trigger.nowNanos() + resources.settings().checkpointGapNanos();
    isWanted = false;
    dueSinceNanos = Clock.NEVER;
    dropDraft();
  }

  /** Called between any two deliveries, since a busy replica is vouched for only that long. */
  void takeIfDue() {
    if (groupLog.hasSpilledAfter(0)) {
      return;
    }
    if (draft != null && divergenceDetector.hasUpheld(draft)) {
      log(draft);
    } else if (isDue() && divergenceDetector.isVouchedFor()) {
      log(snapshot());
    } else if (isDue() && divergenceDetector.isAtCall() && !hasCurrentDraft()) {
      draft = snapshot();
      draftedNanos = trigger.nowNanos();
      groupLog.retainAfter(draft.position());
    }
  }

  void step() {
    if (draft != null
        && (resources.memory().isOverdrawn() || trigger.isPast(draftedNanos + DRAFT_NANOS))) {
      dropDraft();
    }
    if (draft == null && isDue()) {
      dueSinceNanos = Math.min(dueSinceNanos, trigger.nowNanos());
      if (trigger.isPast(dueSinceNanos + PATIENCE_NANOS)) {
        divergenceDetector.call();
      }
    }
  }

  /** The log wants its old segments back, and asks again and again until it has them. */
  public void onWantedByLog() {
    if (groupLog.hasSpilledAfter(0)) {
      groupLog.carryForward();
    } else if (divergenceDetector.isVouchedFor()) {
      log(snapshot());
    } else if (isWanted || !resources.log().hasRoom()) {
      groupLog.carryForward();
    } else {
      want();
    }
  }

  /** Whether {@link #give} has a snapshot at or beyond the position. */
  boolean reaches(long position) {
    return position
        <= (divergenceDetector.isVouchedFor() ? groupLog.deliveredPosition() : lastPosition);
  }

  /** Gives a snapshot at or beyond the position, now or later; or nothing, and sees about one. */
  void give(long position, Consumer<Optional<byte[]>> done) {
    if (!reaches(position)) {
      want();
      done.accept(Optional.empty());
    } else if (divergenceDetector.isVouchedFor()) {
      done.accept(Optional.of(snapshot().toBytes()));
    } else {
      groupLog.readCheckpoint(
          bytes -> {
            if (bytes.isEmpty()) {
              want();
            }
            done.accept(bytes);
          });
    }
  }

  private void want() {
    isWanted = true;
    trigger.wake();
  }

  private long usualBytes() {
    return Math.max(
        resources.settings().checkpointBytes(), LOGGED_BYTES_PER_CHECKPOINT_BYTE * lastBytes);
  }

  private boolean isDue() {
    return (isWanted || bytesSinceLast >= dueBytes)
        && resources.log().hasRoom()
        && !groupLog.hasSpilledAfter(0);
  }

  /** An earlier draft is of no use any more: only the latest call is judged. */
  private boolean hasCurrentDraft() {
    return draft != null && draft.position() == groupLog.deliveredPosition();
  }

  private GroupSnapshot snapshot() {
    return new GroupSnapshot(groupLog.delivered(), application.digest(), application.snapshot());
  }

  /** A flipped bit need not show in a hash that is kept by sums, and is then vouched for. */
  private void log(GroupSnapshot snapshot) {
    if (resources.scrubLimiter().affords(snapshot.state().length, trigger.nowNanos())
        && application.digestOf(snapshot.state()) != snapshot.digest()) {
      dropDraft();
      divergenceDetector.onSpoilt();
      return;
    }
    groupLog.checkpoint(snapshot);
    onLogged(snapshot);
  }

  private void dropDraft() {
    draft = null;
    groupLog.retainAfter(Long.MAX_VALUE);
  }
}
