package tessera.group;

import java.util.Optional;
import tessera.base.Member;

/** Hands safe entries to the application in order, and trades them for checkpoints. */
final class Delivery {
  /** Checkpoints add at most a quarter to what a group writes. */
  private static final int LOGGED_BYTES_PER_CHECKPOINT_BYTE = 4;

  private final Application application;
  private final Transcript transcript;
  private final Outbox outbox;
  private final Audit audit;
  private final Site site;
  private long bytesSinceCheckpoint;
  private long checkpointBytes;

  Delivery(Application application, Transcript transcript, Outbox outbox, Audit audit, Site site) {
    this.application = application;
    this.transcript = transcript;
    this.outbox = outbox;
    this.audit = audit;
    this.site = site;
  }

  void recover() {
    transcript.recover(
        state -> {
          checkpointBytes = state.length;
          application.restore(state);
        },
        this::deliverSafeEntries);
  }

  void step() {
    deliverSafeEntries();
    long dueBytes =
        Math.max(
            site.settings().checkpointBytes(), LOGGED_BYTES_PER_CHECKPOINT_BYTE * checkpointBytes);
    if (bytesSinceCheckpoint >= dueBytes && !audit.isInDoubt() && site.log().hasRoom()) {
      checkpoint();
    }
  }

  /**
   * The log wants its old segments back. During a dispute nobody may give a snapshot, so the absent
   * member that can settle it needs every entry that it has missed. They are kept while there is
   * room.
   */
  void onCheckpointWanted() {
    if (!isDisputed() || !site.log().hasRoom()) {
      checkpoint();
    }
  }

  private void checkpoint() {
    byte[] state = application.snapshot();
    transcript.checkpoint(state);
    onCheckpoint(state);
  }

  /** False while this replica's state may be wrong. Its log is right all the same. */
  boolean canGiveSnapshot() {
    return !audit.isInDoubt();
  }

  /** A snapshot for a peer, unless this replica's state may be wrong. */
  Optional<Snapshot> snapshot() {
    return !canGiveSnapshot()
        ? Optional.empty()
        : Optional.of(new Snapshot(transcript.delivered(), application.snapshot()));
  }

  /** Whether this state differs from a peer's, and no majority has yet said which is right. */
  boolean isDisputed() {
    return audit.isDisputed();
  }

  boolean needsSnapshot() {
    return audit.hasDiverged();
  }

  /** Swaps in a peer's snapshot, which is not older than what was delivered here. */
  void install(Snapshot snapshot) {
    transcript.install(snapshot);
    onCheckpoint(snapshot.state());
    if (!outbox.isEmpty()) {
      outbox.giveUp();
      // Members hold copies that may never be ordered, until they log a later one of this sender's.
      outbox.add(Multicast.Audience.NOBODY, new byte[0]);
    }
    audit.onRestored();
    site.counters().snapshotsInstalled.increment();
    application.restore(snapshot.state());
  }

  private void onCheckpoint(byte[] state) {
    checkpointBytes = state.length;
    bytesSinceCheckpoint = 0;
  }

  private void deliverSafeEntries() {
    audit.compare();
    // A diverged replica stands still, so that a peer's snapshot can overtake it.
    while (transcript.hasSafeEntry() && !audit.hasDiverged()) {
      Entry entry = transcript.takeSafeEntry();
      bytesSinceCheckpoint += entry.weight();
      if (entry instanceof Entry.Message message) {
        deliver(message);
      } else if (entry instanceof Entry.ViewStart start) {
        if (start.view().members().contains(site.self())) {
          site.counters().viewsInstalled.increment();
        }
        application.onView(start.position(), start.view());
      }
      audit.compare();
    }
  }

  private void deliver(Entry.Message message) {
    Multicast multicast = message.multicast();
    Member sender = transcript.delivered().view().members().get(message.sender());
    boolean isAwaited = sender.equals(site.self()) && outbox.onDelivered(multicast.seq());
    switch (multicast.audience()) {
      case APPLICATION ->
          application.onMessage(
              message.position(),
              multicast.payload(),
              isAwaited ? multicast.seq() : Application.NO_TICKET);
      case AUDIT -> audit.onMessage(message.position(), sender.server(), multicast.payload());
      case NOBODY -> {}
    }
  }
}
