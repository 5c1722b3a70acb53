package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tessera.api.Event;
import tessera.api.EventCodec;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryMirror;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.runtime.Clock;

/**
 * Persists the mirror as a checkpoint followed by later edits. Nothing waits for these writes,
 * because a stale copy costs only the time to fetch it again.
 */
public final class MirrorStore implements DirectoryMirror.Listener {
  /** A burst of edits shares one record, and so one sync. */
  private static final long SAVE_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** The pieces of a checkpoint are spaced, so that they take only a part of the disk's time. */
  private static final long PIECE_GAP_NANOS = MILLISECONDS.toNanos(2);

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
  private final MirrorCheckpoint checkpoint;
  private final Clock.Timer saver;
  private final List<Event> unsaved = new ArrayList<>();
  private int unsavedBytes;
  private long tailBytes;
  private boolean needsCheckpoint;
  private boolean isErased;
  private BooleanSupplier keepsFormer = () -> false;

  public MirrorStore(DirectoryMirror mirror, Log log, Clock clock) {
    this.mirror = mirror;
    this.log = log;
    this.ledger = log.ledger(Log.Namespace.SERVER, 1);
    this.checkpoint = new MirrorCheckpoint(log, ledger, this::onLost);
    this.saver = clock.timer(this::save);
  }

  /** Saves nothing while the copy on disk may be the last to have what the directory has lost. */
  public MirrorStore keepingFormerWhile(BooleanSupplier condition) {
    keepsFormer = condition;
    return this;
  }

  /**
   * Restores the mirror from disk, and starts persisting its changes. A damaged ledger holds an
   * earlier mirror, which is kept: if a loss of power took every server's, none could take the
   * command that a waiting directory needs. But the damage may have undone the erasure of a mirror
   * whose cluster the server has left.
   *
   * @param cluster the id that the server has on record, or 0 if none is known
   */
  public void recover(long cluster) {
    boolean wasDamaged = ledger.wasDamaged();
    var snapshot = new ArrayList<Event>();
    var tail = new ArrayList<Event>();
    ledger.replay(
        bytes -> checkpoint.read(bytes).ifPresent(snapshot::add),
        record -> tailBytes += decode(record, tail));
    checkpoint.eraseUnusedPieces();
    if (!snapshot.isEmpty()) {
      mirror.restore(Stream.concat(snapshot.stream(), tail.stream()).toList());
      if (ledger.wasDamaged()) {
        ledger.putState(new byte[0]);
      }
    } else if (ledger.lastIndex() > 0 || ledger.wasDamaged()) {
      ledger.erase();
    }
    needsCheckpoint = mirror.seq() == 0;
    ledger.onCheckpointWanted(this::onCheckpointWanted);
    mirror.addListener(this);
    if (wasDamaged && mirror.seq() > 0 && cluster != 0 && cluster != mirror.directory().cluster()) {
      mirror.abandon();
    }
  }

  @Override
  public void onAdvanced(Event event) {
    isErased = false;
    if (DirectoryMirror.isStep(event) && !needsCheckpoint) {
      unsaved.add(event);
      unsavedBytes +=
          event instanceof Event.Edit edit
              ? edit.opsJson().length
              : ((Event.Snapshot) event).stateJson().length;
    } else {
      requireCheckpoint();
    }
    if (unsavedBytes > MAX_RECORD_BYTES && !checkpoint.isBeingWritten()) {
      save();
    }
    saver.setWithin(SAVE_DELAY_NANOS);
  }

  /** A board's replicas lack its settings, so these go to the disk ahead of its first entries. */
  @Override
  public void onBoardChanged(BoardEntry board) {
    if (board.founding() != null && board.settings().guidePlacement()) {
      saver.setWithin(0);
    }
  }

  /** A restart must not bring back a copy that is known to be wrong. */
  @Override
  public void onDisagreement() {
    if (mirror.isDisowned() && !isErased) {
      isErased = true;
      onLost();
    }
  }

  private static int decode(byte[] bytes, List<Event> events) {
    events.addAll(new Decoder(bytes).list(EventCodec::read));
    return bytes.length;
  }

  private void save() {
    if (keepsFormer.getAsBoolean()) {
      requireCheckpoint();
      saver.setWithin(SAVE_DELAY_NANOS);
    } else if (checkpoint.isBeingWritten() && !log.isExhausted()) {
      writePiece();
    } else if (!log.hasRoom()) {
      requireCheckpoint();
      saver.setWithin(FULL_DISK_DELAY_NANOS);
    } else if (needsCheckpoint || tailBytes > Math.max(MIN_TAIL_BYTES, checkpoint.bytes())) {
      requireCheckpoint();
      if (!mirror.needsSnapshot()) {
        beginCheckpoint(mirror.toImage());
      }
    } else if (!unsaved.isEmpty()) {
      byte[] record = encode(unsaved);
      ledger.append(ledger.lastIndex() + 1, record);
      tailBytes += record.length;
      dropUnsaved();
    }
  }

  private void onCheckpointWanted() {
    if (checkpoint.isBeingWritten()) {
      return;
    }
    DirectoryMirror.Image image = mirror.toImage();
    // A full disk has no room for a second set of pieces.
    if (mirror.needsSnapshot()
        || keepsFormer.getAsBoolean()
        || (log.isExhausted() && image.text().remaining() > MirrorCheckpoint.PIECE_BYTES)) {
      ledger.carryForward(this::onLost);
    } else {
      beginCheckpoint(image);
    }
  }

  /** Gives up what the disk has damaged, and writes the mirror again from memory. */
  private void onLost() {
    ledger.erase();
    requireCheckpoint();
    saver.setWithin(SAVE_DELAY_NANOS);
  }

  /** Records that nothing more may be appended to what the ledger has, or is about to have. */
  private void requireCheckpoint() {
    needsCheckpoint = true;
    checkpoint.abandon();
    dropUnsaved();
  }

  private void beginCheckpoint(DirectoryMirror.Image image) {
    checkpoint.begin(image);
    tailBytes = 0;
    needsCheckpoint = false;
    dropUnsaved();
    writePiece();
  }

  /** The edits that arrive meanwhile stay unsaved until the last piece has been written. */
  private void writePiece() {
    checkpoint.writePiece();
    if (checkpoint.isBeingWritten() || !unsaved.isEmpty()) {
      saver.setWithin(PIECE_GAP_NANOS);
    }
  }

  private void dropUnsaved() {
    unsaved.clear();
    unsavedBytes = 0;
  }

  private static byte[] encode(List<Event> events) {
    return new Encoder().list(events, EventCodec::write).toBytes();
  }
}
