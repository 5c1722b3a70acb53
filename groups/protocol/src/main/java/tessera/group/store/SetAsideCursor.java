package tessera.group.store;

import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.group.api.SetAsideCopy;
import tessera.log.Extent;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * Reads a copy that was set aside in small pieces, without blocking, while its server runs. The log
 * may divide the copy meanwhile. Each extent then becomes the part with the same index, so the
 * cursor goes on where it was. It also reads the log of a frozen replica, where that lies.
 */
public final class SetAsideCursor {
  /** The result of one read. */
  public sealed interface Step {}

  /** The next bytes of the copy, for a {@link tessera.group.SetAsideReader}. */
  public record Piece(byte[] bytes, boolean isOfCheckpoint) implements Step {}

  /** The copy ends here. If it is not whole, the rest is damaged or erased. */
  public record End(boolean isWhole) implements Step {}

  /** The log has rewritten a frozen replica, which must be read again from its beginning. */
  public record Moved() implements Step {}

  private final SetAsideCopy copy;
  private final Log log;
  private final SetAsideParts parts;
  private @Nullable Iterator<Extent> extents;
  private long extentsVersion;
  private int index;

  SetAsideCursor(SetAsideCopy copy, Log log, SetAsideParts parts) {
    this.copy = copy;
    this.log = log;
    this.parts = parts;
  }

  /** Reads the next step. It calls back once, and within this call only at the end. */
  public void next(Consumer<Step> done) {
    if (copy.isInPlace()) {
      readExtent(log.ledger(Log.Namespace.GROUP, copy.group().number()), done);
      return;
    }
    SetAsideCopy now = copy.nowIn(log).orElse(null);
    if (now == null) {
      done.accept(new End(false));
    } else if (now.parts() == 0) {
      readExtent(SetAsideCopy.ledgerOf(copy.number(), log), done);
    } else {
      readPart(now, done);
    }
    index++;
  }

  private void readExtent(Ledger ledger, Consumer<Step> done) {
    if (extents == null) {
      extents = ledger.walkExtents();
      extentsVersion = ledger.extentsVersion();
    }
    if (extentsVersion != ledger.extentsVersion()) {
      done.accept(new Moved());
    } else if (extents.hasNext()) {
      Extent extent = extents.next();
      ledger.read(extent, bytes -> done.accept(stepOf(bytes, extent.isOfCheckpoint())));
    } else {
      done.accept(new End(!ledger.wasDamaged()));
    }
  }

  private void readPart(SetAsideCopy divided, Consumer<Step> done) {
    SetAsideParts.Part part = parts.find(divided, index).orElse(null);
    if (part == null) {
      done.accept(new End(index == divided.parts()));
    } else {
      parts
          .ledgerOf(part)
          .readCheckpoint(bytes -> done.accept(stepOf(bytes, part.isOfCheckpoint())));
    }
  }

  private static Step stepOf(Optional<byte[]> read, boolean isOfCheckpoint) {
    return read.<Step>map(bytes -> new Piece(bytes, isOfCheckpoint)).orElse(new End(false));
  }
}
