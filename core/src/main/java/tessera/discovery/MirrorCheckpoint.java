package tessera.discovery;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.api.EventCodec;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.directory.Directory;
import tessera.directory.DirectoryMirror;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * Writes a snapshot of the mirror to the log, one piece at a time, so that the size of the
 * directory does not affect the length of a turn.
 *
 * <p>Every piece but the last has a ledger of its own, which the log can move by itself. The last
 * piece becomes the checkpoint of the mirror's ledger, and says which pieces precede it. Successive
 * snapshots alternate between two sets of ledgers. A crash preserves a prefix of the log, and so
 * leaves either the old snapshot or the new one complete.
 */
final class MirrorCheckpoint {
  static final int PIECE_BYTES = 64 << 10;

  /** The pieces use the server's ledgers from here on, far above those of set-aside copies. */
  private static final int FIRST_LEDGER = 1 << 30;

  /** The pieces before the last. Set 0 has the even ledgers, and set 1 the odd ones. */
  private record Pieces(int set, int count) {
    int ledgerNumber(int index) {
      return FIRST_LEDGER + 2 * index + set;
    }

    boolean includes(int ledgerNumber) {
      return ledgerNumber % 2 == set && ledgerNumber < ledgerNumber(count);
    }
  }

  private final Log log;
  private final Ledger ledger;
  private final Runnable onLost;
  private Pieces committed = new Pieces(0, 0);
  private Pieces written = new Pieces(1, 0);
  private DirectoryMirror.@Nullable Image image;
  private long bytes;

  /** The callback is told when the disk has damaged a snapshot, and another must be written. */
  MirrorCheckpoint(Log log, Ledger ledger, Runnable onLost) {
    this.onLost = onLost;
    this.log = log;
    this.ledger = ledger;
  }

  /** Assembles the snapshot from the ledger's checkpoint. It is empty if a piece has been lost. */
  Optional<Event> read(byte[] checkpoint) {
    var in = new Decoder(checkpoint);
    var last = (Event.Snapshot) in.list(EventCodec::read).get(0);
    Pieces pieces = in.remaining() > 0 ? new Pieces(in.int31(), in.int31()) : committed;
    var json = new ByteArrayOutputStream();
    boolean mayBeMixed = false;
    for (int i = 0; i < pieces.count(); i++) {
      Ledger piece = pieceLedger(pieces.ledgerNumber(i));
      piece.replay(json::writeBytes, record -> {});
      if (json.size() != (i + 1) * PIECE_BYTES) {
        return Optional.empty();
      }
      mayBeMixed |= piece.wasDamaged() || ledger.wasDamaged();
    }
    json.writeBytes(last.stateJson());
    if (mayBeMixed && !hasHash(json.toByteArray(), last.hash())) {
      return Optional.empty();
    }
    onCommitted(pieces, checkpoint);
    return Optional.of(
        new Event.Snapshot(
            last.board(), last.seq(), last.hash(), 0, json.toByteArray(), List.of()));
  }

  /** Damage takes a ledger back to an earlier content, which may be another snapshot's piece. */
  private static boolean hasHash(byte[] json, StateHash hash) {
    try {
      return Directory.fromJson(json).hash().equals(hash);
    } catch (RuntimeException unreadable) {
      return false;
    }
  }

  /** Erases the pieces that a crash has left without a checkpoint. It is called after recovery. */
  void eraseUnusedPieces() {
    for (int number : log.ledgers(Log.Namespace.SERVER)) {
      if (number >= FIRST_LEDGER && !committed.includes(number)) {
        pieceLedger(number).erase();
      }
    }
  }

  /** Returns the size of the latest complete snapshot. */
  long bytes() {
    return bytes;
  }

  boolean isBeingWritten() {
    return image != null;
  }

  void begin(DirectoryMirror.Image image) {
    this.image = image;
  }

  /** Writes the next piece, if a snapshot has been begun. */
  void writePiece() {
    if (image == null) {
      return;
    }
    byte[] piece = image.text().read(PIECE_BYTES);
    if (image.text().remaining() > 0) {
      pieceLedger(written.ledgerNumber(written.count())).replace(1, piece, List.of());
      written = new Pieces(written.set(), written.count() + 1);
      return;
    }
    var out = new Encoder().list(List.<Event>of(image.toEvent(piece)), EventCodec::write);
    if (written.count() > 0) {
      out.number(written.set()).number(written.count());
    }
    byte[] checkpoint = out.toBytes();
    ledger.replace(ledger.lastIndex() + 1, checkpoint, List.of());
    erase(committed);
    onCommitted(written, checkpoint);
    image = null;
  }

  /** Gives up the snapshot that is being written, if there is one. */
  void abandon() {
    erase(written);
    written = new Pieces(written.set(), 0);
    image = null;
  }

  private void onCommitted(Pieces pieces, byte[] checkpoint) {
    committed = pieces;
    written = new Pieces(1 - pieces.set(), 0);
    bytes = (long) pieces.count() * PIECE_BYTES + checkpoint.length;
  }

  private void erase(Pieces pieces) {
    for (int i = 0; i < pieces.count(); i++) {
      pieceLedger(pieces.ledgerNumber(i)).erase();
    }
  }

  private Ledger pieceLedger(int number) {
    Ledger piece = log.ledger(Log.Namespace.SERVER, number);
    piece.onCheckpointWanted(() -> piece.carryForward(() -> onUnreadable(piece)));
    return piece;
  }

  /** The snapshot is lost with its piece, which would otherwise pin the log. */
  private void onUnreadable(Ledger piece) {
    piece.erase();
    onLost.run();
  }
}
