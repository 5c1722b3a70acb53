package tessera.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.runtime.Clock;

/**
 * The only way out of a replica's memory for its state, to its disk or to a peer. <b>No state
 * leaves until a second member has vouched for it.</b>
 *
 * <p>Every replica is thus a right state plus its own work on the log, and so an independent
 * witness in an {@link Audit}. Were a wrong state copied before anyone had noticed, it would have
 * two votes, and the right one would be rebuilt from it.
 *
 * <p>A follower is vouched for all the time, by the digests that its sequencer sends anyway. A
 * member that is not calls an audit, takes a <em>draft</em> at the call, and logs that once it is
 * upheld. A member that nobody can vouch for still has its last checkpoint, and the log after it.
 */
final class Checkpoints {
  /** Checkpoints add at most a quarter to what a group writes. */
  private static final int LOGGED_BYTES_PER_CHECKPOINT_BYTE = 4;

  /**
   * A few busy groups would make most of the checkpoints, though they add little to a restart's
   * replay. So one that follows another within {@link GroupSettings#checkpointGapNanos} waits for
   * so many times as much.
   */
  private static final int RECENT_FACTOR = 8;

  /** Long enough for a digest that is on its way, which saves the call. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(50);

  /** A draft keeps every later entry in memory, so it does not wait for absent witnesses. */
  private static final long DRAFT_NANOS = SECONDS.toNanos(2);

  private final Application application;
  private final Transcript transcript;
  private final Audit audit;
  private final Site site;
  private final Waker waker;
  private long lastPosition;
  private long lastBytes;
  private long bytesSinceLast;
  private long dueBytes;
  private long recentUntilNanos;
  private boolean isWanted;
  private long dueSinceNanos = Clock.NEVER;
  private @Nullable Snapshot draft;
  private long draftedNanos;

  Checkpoints(Application application, Transcript transcript, Audit audit, Site site, Waker waker) {
    this.application = application;
    this.transcript = transcript;
    this.audit = audit;
    this.site = site;
    this.waker = waker;
    this.dueBytes = usualBytes();
  }

  void onDelivered(Entry entry) {
    bytesSinceLast += entry.weight();
    if (waker.nowNanos() >= recentUntilNanos) {
      dueBytes = usualBytes();
    }
  }

  /** The log's checkpoint is now this one, or is about to be. */
  void onLogged(Snapshot snapshot) {
    lastPosition = snapshot.position();
    lastBytes = snapshot.state().length;
    bytesSinceLast = 0;
    dueBytes = usualBytes() * RECENT_FACTOR;
    recentUntilNanos = waker.nowNanos() + site.settings().checkpointGapNanos();
    isWanted = false;
    dueSinceNanos = Clock.NEVER;
    dropDraft();
  }

  /** Called between any two deliveries, since a busy replica is vouched for only that long. */
  void takeIfDue() {
    if (transcript.hasStowedAfter(0)) {
      return;
    }
    if (draft != null && audit.hasUpheld(draft)) {
      log(draft);
    } else if (isDue() && audit.isVouchedFor()) {
      log(snapshot());
    } else if (isDue() && audit.isAtCall() && !hasCurrentDraft()) {
      draft = snapshot();
      draftedNanos = waker.nowNanos();
      transcript.retainAfter(draft.position());
    }
  }

  void step() {
    if (draft != null
        && (site.memory().isOverdrawn() || waker.isPast(draftedNanos + DRAFT_NANOS))) {
      dropDraft();
    }
    if (draft == null && isDue()) {
      dueSinceNanos = Math.min(dueSinceNanos, waker.nowNanos());
      if (waker.isPast(dueSinceNanos + PATIENCE_NANOS)) {
        audit.call();
      }
    }
  }

  /** The log wants its old segments back, and asks again and again until it has them. */
  void onWantedByLog() {
    if (transcript.hasStowedAfter(0)) {
      transcript.carryForward();
    } else if (audit.isVouchedFor()) {
      log(snapshot());
    } else if (isWanted || !site.log().hasRoom()) {
      transcript.carryForward();
    } else {
      want();
    }
  }

  /** Whether {@link #give} has a snapshot at or beyond the position. */
  boolean reaches(long position) {
    return position <= (audit.isVouchedFor() ? transcript.deliveredPosition() : lastPosition);
  }

  /** Gives a snapshot at or beyond the position, now or later; or nothing, and sees about one. */
  void give(long position, Consumer<Optional<byte[]>> done) {
    if (!reaches(position)) {
      want();
      done.accept(Optional.empty());
    } else if (audit.isVouchedFor()) {
      done.accept(Optional.of(snapshot().toBytes()));
    } else {
      transcript.readCheckpoint(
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
    waker.wake();
  }

  private long usualBytes() {
    return Math.max(
        site.settings().checkpointBytes(), LOGGED_BYTES_PER_CHECKPOINT_BYTE * lastBytes);
  }

  private boolean isDue() {
    return (isWanted || bytesSinceLast >= dueBytes)
        && site.log().hasRoom()
        && !transcript.hasStowedAfter(0);
  }

  /** An earlier draft is of no use any more: only the latest call is judged. */
  private boolean hasCurrentDraft() {
    return draft != null && draft.position() == transcript.deliveredPosition();
  }

  private Snapshot snapshot() {
    return new Snapshot(transcript.delivered(), application.digest(), application.snapshot());
  }

  /** A flipped bit need not show in a hash that is kept by sums, and is then vouched for. */
  private void log(Snapshot snapshot) {
    if (site.scrubbing().affords(snapshot.state().length, waker.nowNanos())
        && application.digestOf(snapshot.state()) != snapshot.digest()) {
      dropDraft();
      audit.onSpoilt();
      return;
    }
    transcript.checkpoint(snapshot);
    onLogged(snapshot);
  }

  private void dropDraft() {
    draft = null;
    transcript.retainAfter(Long.MAX_VALUE);
  }
}
