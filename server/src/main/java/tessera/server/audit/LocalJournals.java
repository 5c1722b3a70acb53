package tessera.server.audit;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;

/**
 * The journals that this server can send: those on its disk, and its own up to the latest entry.
 * The unsynced end of its own is served from memory, so that a full or stalled disk does not keep
 * other servers from recording its actions.
 */
final class LocalJournals {
  private final long own;
  private final JournalStore store;
  private final Runnable onOwnChanged;
  private ByteBuf unsynced = Unpooled.buffer();
  private long syncedLength;

  /** Calls {@code onOwnChanged} whenever its own journal grows, or more of that is synced. */
  LocalJournals(long own, JournalStore store, Runnable onOwnChanged) {
    this.own = own;
    this.store = store;
    this.onOwnChanged = onOwnChanged;
  }

  long own() {
    return own;
  }

  int unsyncedBytes() {
    return unsynced.readableBytes();
  }

  long lengthOf(long journal) {
    return journal == own ? syncedLength + unsyncedBytes() : store.lengthOf(journal);
  }

  /** Reads up to {@code maxBytes}, from an offset that is less than the journal's length. */
  void read(long journal, long offset, int maxBytes, Consumer<byte[]> done) {
    if (journal == own && offset >= syncedLength) {
      int from = (int) (offset - syncedLength);
      done.accept(ByteBufUtil.getBytes(unsynced, from, Math.min(maxBytes, unsyncedBytes() - from)));
    } else {
      store.read(journal, offset, maxBytes, done);
    }
  }

  void appendToOwn(byte[] line) {
    boolean isSyncing = unsynced.isReadable();
    unsynced.writeBytes(line);
    if (!isSyncing) {
      sync();
    }
    onOwnChanged.run();
  }

  /** The entries that arrive during one sync share the next. */
  private void sync() {
    byte[] batch = ByteBufUtil.getBytes(unsynced);
    store.append(
        own,
        syncedLength,
        batch,
        true,
        () -> {
          syncedLength += batch.length;
          unsynced = unsynced.skipBytes(batch.length).copy();
          if (unsynced.isReadable()) {
            sync();
          }
          onOwnChanged.run();
        });
  }
}
