package tessera.runtime;

import java.util.List;
import java.util.function.Consumer;

/**
 * A disk for blocking reads alone. What else a log begins never completes, as on a stalled disk.
 */
public interface UnwritableDisk extends Disk {
  /** A disk without segments. */
  Disk EMPTY =
      new UnwritableDisk() {
        @Override
        public List<Long> segments() {
          return List.of();
        }

        @Override
        public int sizeOf(long segment) {
          throw new IllegalArgumentException("no such segment");
        }

        @Override
        public byte[] readNow(long segment, int offset, int length) {
          throw new IllegalArgumentException("no such segment");
        }
      };

  @Override
  default void create(long segment, int bytes, Consumer<Boolean> done) {}

  @Override
  default void write(long segment, int offset, byte[] bytes, Runnable synced) {}

  @Override
  default void read(long segment, int offset, int length, Consumer<byte[]> done) {}

  @Override
  default void delete(long segment, Runnable done) {}
}
