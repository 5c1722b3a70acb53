package tessera.group;

import java.util.ArrayList;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.group.api.SetAsideCopy;
import tessera.group.api.View;
import tessera.group.message.GroupSnapshot;
import tessera.group.message.LogEntry;
import tessera.group.message.Multicast;
import tessera.group.store.SetAsideParts;
import tessera.log.Extent;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.log.UnreadableLogException;

/**
 * Decodes the log of an erased replica that a server has set aside. It holds the checkpoint in
 * memory, but only a few of the records at a time.
 */
public final class SetAsideReader {
  private final SetAsideCopy copy;
  private final Consumer<byte[]> snapshot;
  private final ObjLongConsumer<byte[]> messages;
  private final Consumer<View> views;

  /** The beginning of a checkpoint or a packed record whose end has yet to be read. */
  private Encoder unfinished = new Encoder();

  private boolean hasPassedAnything;
  private long safePosition;

  /** Creates a reader that is {@linkplain #accept given} the copy's pieces, on any thread. */
  public SetAsideReader(
      SetAsideCopy copy,
      Consumer<byte[]> snapshot,
      ObjLongConsumer<byte[]> messages,
      Consumer<View> views) {
    this.copy = copy;
    this.snapshot = snapshot;
    this.messages = messages;
    this.views = views;
  }

  /**
   * Passes the application's last checkpoint, if there is one, and then each application message
   * that was logged after it, with its position. The last of those messages may never have become
   * safe. If the copy is damaged, it passes what comes before the damage. This method blocks on
   * disk reads.
   *
   * @return false if the copy is damaged, or its replica was, so that later messages may be missing
   * @throws UnreadableLogException if nothing comes before the damage
   */
  public static boolean replay(
      SetAsideCopy copy, Log log, Consumer<byte[]> snapshot, ObjLongConsumer<byte[]> messages) {
    return new SetAsideReader(copy, snapshot, messages, unused -> {}).readAll(log);
  }

  /** Works like {@link #replay}. The view of a checkpoint is passed before the checkpoint. */
  public boolean readAll(Log log) {
    return finish(copy.parts() == 0 ? readUndivided(log) : readParts(log));
  }

  /**
   * Passes on what is left after the last piece, and ends as {@link #replay} does.
   *
   * @param isWhole false if the pieces have ended at damage
   */
  public boolean finish(boolean isWhole) {
    try {
      finishCheckpoint();
    } catch (MalformedException e) {
      if (isWhole) {
        throw e;
      }
    }
    if (!isWhole && !hasPassedAnything) {
      throw new UnreadableLogException("copy " + copy.number() + " is damaged at its beginning");
    }
    return isWhole && copy.wasIntact();
  }

  /** Returns how far the records so far show the order to be safe. A checkpoint always is. */
  public long safePosition() {
    return safePosition;
  }

  /** Returns the size of the part of the checkpoint that has been gathered, and not yet passed. */
  public int gatheredBytes() {
    return unfinished.size();
  }

  private boolean readUndivided(Log log) {
    Ledger ledger = SetAsideCopy.ledgerOf(copy.number(), log);
    for (Extent extent : ledger.extents()) {
      byte[] bytes;
      try {
        bytes = ledger.readNow(extent);
      } catch (UnreadableLogException e) {
        return false;
      }
      accept(bytes, extent.isOfCheckpoint());
    }
    return !ledger.wasDamaged();
  }

  private boolean readParts(Log log) {
    var parts = new SetAsideParts(log);
    for (int index = 0; index < copy.parts(); index++) {
      SetAsideParts.Part part = parts.find(copy, index).orElse(null);
      if (part == null) {
        return false;
      }
      var bytes = new ArrayList<byte[]>();
      try {
        parts.ledgerOf(part).replay(bytes::add, unused -> {});
      } catch (UnreadableLogException e) {
        return false;
      }
      accept(bytes.get(0), part.isOfCheckpoint());
    }
    return true;
  }

  /** Takes the next piece of the copy. */
  public void accept(byte[] bytes, boolean isOfCheckpoint) {
    if (isOfCheckpoint) {
      unfinished.raw(bytes, 0, bytes.length);
      if (copy.isPacked()) {
        unpack();
      }
    } else {
      finishCheckpoint();
      for (var in = new Decoder(bytes); in.remaining() > 0; ) {
        onRecord(in);
      }
    }
  }

  private void finishCheckpoint() {
    if (!copy.isPacked() && unfinished.size() > 0) {
      byte[] checkpoint = unfinished.toBytes();
      unfinished = new Encoder();
      onCheckpoint(checkpoint);
    }
  }

  /** Passes on the complete items of a packed copy. A flag says whether each is the checkpoint. */
  private void unpack() {
    byte[] buffer = unfinished.buffer();
    var in = new Decoder(buffer, 0, unfinished.size());
    int done = 0;
    while (in.remaining() > 0) {
      boolean isCheckpoint;
      byte[] item;
      try {
        isCheckpoint = in.flag();
        item = in.bytes();
      } catch (MalformedException e) {
        break; // The rest of the item is in the next extent.
      }
      done = in.offset();
      if (isCheckpoint) {
        onCheckpoint(item);
      } else {
        onRecord(new Decoder(item));
      }
    }
    if (done > 0) {
      unfinished = new Encoder().raw(buffer, done, unfinished.size() - done);
    }
  }

  private void onCheckpoint(byte[] checkpoint) {
    GroupSnapshot read = GroupSnapshot.fromBytes(checkpoint);
    views.accept(read.prefix().view());
    snapshot.accept(read.state());
    hasPassedAnything = true;
  }

  private void onRecord(Decoder in) {
    LogEntry read = LogEntry.read(in);
    if (read instanceof LogEntry.ViewStart start) {
      views.accept(start.view());
    } else if (read instanceof LogEntry.Message entry
        && entry.multicast().audience() == Multicast.Audience.APPLICATION) {
      messages.accept(entry.multicast().payload(), entry.position());
      hasPassedAnything = true;
    }
    safePosition = Math.max(safePosition, read.position() - in.number());
  }
}
