package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import tessera.api.Event;
import tessera.api.EventCodec;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.directory.DirectoryMirror;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.runtime.Clock;

/**
 * Persists the mirror as a checkpoint followed by later edits. Nothing waits for these writes,
 * because a stale or lost copy costs only the time to fetch it again.
 */
public final class MirrorStore implements DirectoryMirror.Listener {
  /** A burst of edits shares one record, and so one sync. */
  private static final long SAVE_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private static final long FULL_DISK_DELAY_NANOS = SECONDS.toNanos(5);
  private static final int MAX_RECORD_BYTES = 256 << 10;

  /**
   * A new checkpoint is written once the later edits exceed both this size and that of the current
   * checkpoint.
   */
  private static final int MIN_TAIL_BYTES = 1 << 20;

  private final DirectoryMirror mirror;
  private final Log log;
  private final Ledger ledger;
  private final Clock.Timer saver;
  private final List<Event> unsaved = new ArrayList<>();
  private int unsavedBytes;
  private long tailBytes;
  private long checkpointBytes;
  private boolean needsCheckpoint;

  public MirrorStore(DirectoryMirror mirror, Log log, Clock clock) {
    this.mirror = mirror;
    this.log = log;
    this.ledger = log.ledger(Log.Namespace.SERVER, 1);
    this.saver = clock.timer(this::save);
  }

  /** Restores the mirror from disk, and starts persisting its changes. */
  public void recover() {
    if (ledger.wasDamaged()) {
      ledger.erase();
    }
    var events = new ArrayList<Event>();
    ledger.replay(
        checkpoint -> checkpointBytes = decode(checkpoint, events),
        record -> tailBytes += decode(record, events));
    mirror.restore(events);
    needsCheckpoint = mirror.seq() == 0;
    ledger.onCheckpointWanted(this::onCheckpointWanted);
    mirror.addListener(this);
  }

  @Override
  public void onAdvanced(Event event) {
    if (DirectoryMirror.isStep(event) && !needsCheckpoint) {
      unsaved.add(event);
      unsavedBytes +=
          event instanceof Event.Edit edit
              ? edit.opsJson().length
              : ((Event.Snapshot) event).stateJson().length;
    } else {
      needsCheckpoint = true;
    }
    if (unsavedBytes > MAX_RECORD_BYTES) {
      save();
    }
    saver.setWithin(SAVE_DELAY_NANOS);
  }

  private static int decode(byte[] bytes, List<Event> events) {
    events.addAll(new Decoder(bytes).list(EventCodec::read));
    return bytes.length;
  }

  private void save() {
    needsCheckpoint |= tailBytes > Math.max(MIN_TAIL_BYTES, checkpointBytes);
    if (!log.hasRoom()) {
      needsCheckpoint = true;
      saver.setWithin(FULL_DISK_DELAY_NANOS);
    } else if (needsCheckpoint) {
      checkpoint();
    } else if (!unsaved.isEmpty()) {
      byte[] record = encode(unsaved);
      ledger.append(ledger.lastIndex() + 1, record);
      tailBytes += record.length;
    }
    unsaved.clear();
    unsavedBytes = 0;
  }

  private void onCheckpointWanted() {
    if (mirror.needsSnapshot()) {
      ledger.carryForward();
    } else {
      checkpoint();
    }
  }

  private void checkpoint() {
    if (!mirror.needsSnapshot()) {
      byte[] checkpoint = encode(List.of(mirror.toSnapshot()));
      ledger.replace(ledger.lastIndex() + 1, checkpoint, List.of());
      checkpointBytes = checkpoint.length;
      tailBytes = 0;
      needsCheckpoint = false;
      unsaved.clear();
    }
  }

  private static byte[] encode(List<Event> events) {
    return new Encoder().list(events, EventCodec::write).toBytes();
  }
}
