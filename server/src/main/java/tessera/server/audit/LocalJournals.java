package tessera.server.audit;

import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;

/**
 * The journals that this server can send: those on its disk, and its own up to the latest entry.
 * The unsynced end of its own is served from memory, so that a full or stalled disk does not keep
 * other servers from recording its actions.
 *
 * <p>A journal is copied in order. So if a peer needs a part of its own journal that this server
 * has lost, no later entry could reach that peer, and the server begins a new journal.
 */
final class LocalJournals {
  /** A journal that this process writes. */
  private final class Own {
    final long id;
    ByteBuf unsynced = Unpooled.buffer();
    long syncedLength;

    Own(long id) {
      this.id = id;
    }

    /** The entries that arrive during one sync share the next. */
    void sync() {
      byte[] batch = ByteBufUtil.getBytes(unsynced);
      store.append(
          id,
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

  private final JournalStore store;
  private final Runnable onOwnChanged;
  private final Runnable onOwnReplaced;
  private Own own;

  /**
   * Calls {@code onOwnChanged} whenever its own journal grows, or more of that is synced, and
   * {@code onOwnReplaced} when it has begun a new one.
   */
  LocalJournals(long own, JournalStore store, Runnable onOwnChanged, Runnable onOwnReplaced) {
    this.store = store;
    this.onOwnChanged = onOwnChanged;
    this.onOwnReplaced = onOwnReplaced;
    this.own = new Own(own);
  }

  long own() {
    return own.id;
  }

  int unsyncedBytes() {
    return own.unsynced.readableBytes();
  }

  long lengthOf(long journal) {
    return journal == own.id ? own.syncedLength + unsyncedBytes() : store.lengthOf(journal);
  }

  /**
   * Reads up to {@code maxBytes}, from an offset that is less than the journal's length. It gives
   * nothing if that part is damaged or unreadable.
   */
  void read(long journal, long offset, int maxBytes, Consumer<byte[]> done) {
    if (journal == own.id && offset >= own.syncedLength) {
      int from = (int) (offset - own.syncedLength);
      int length = Math.min(maxBytes, unsyncedBytes() - from);
      done.accept(ByteBufUtil.getBytes(own.unsynced, from, length));
    } else {
      Consumer<byte[]> checked =
          bytes -> {
            if (journal == own.id && bytes.length == 0) {
              own = new Own(Hashing.xxh3_64().hashLongToLong(own.id));
              onOwnReplaced.run();
            }
            done.accept(bytes);
          };
      store.read(journal, offset, maxBytes, checked, () -> done.accept(new byte[0]));
    }
  }

  void appendToOwn(byte[] line) {
    boolean isSyncing = own.unsynced.isReadable();
    own.unsynced.writeBytes(line);
    if (!isSyncing) {
      own.sync();
    }
    onOwnChanged.run();
  }
}
