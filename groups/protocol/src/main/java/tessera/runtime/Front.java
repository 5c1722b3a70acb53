package tessera.runtime;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * One log's access to its server's front log, which makes the latest changes of all the server's
 * logs durable with one write. Its writes have consecutive serial numbers, and are synced in order.
 */
public interface Front {
  /** No write has this serial number. */
  long NO_WRITE = 0;

  /** That of a disk which has none. */
  Front NONE = closed(UnwritableDisk.EMPTY);

  /** Hears of synced writes on the log's own thread. */
  interface Listener {
    /** Exactly one log is told that a write {@code isCounted}, so that their metrics add up. */
    void onSynced(long serial, boolean isCounted);
  }

  /** Returns a front log that can only be read. */
  static Front closed(Disk files) {
    return () -> files;
  }

  /** Returns its files. Only recovery may read them. */
  Disk files();

  default void onSynced(Listener listener) {}

  /**
   * Returns a synced write, and keeps it and all later ones from being overwritten. Returns {@link
   * #NO_WRITE} while it takes no changes.
   */
  default long hold() {
    return NO_WRITE;
  }

  /** Lets go of the writes before one that {@link #hold} has returned. */
  default void releaseBefore(long serial) {}

  /** Lets go of all writes. At first each log holds all that an earlier process has written. */
  default void releaseAll() {}

  /**
   * Adds bytes to the next write, and returns its serial number, or {@link #NO_WRITE} if it has no
   * room for them. If that write is lost, the listener hears nothing before {@link #releaseAll}.
   *
   * @param changes how many changes they hold, which decides how long it rests after the write
   * @param source puts exactly {@code length} bytes, within this call
   */
  default long add(int length, int changes, Consumer<ByteBuffer> source) {
    return NO_WRITE;
  }
}
