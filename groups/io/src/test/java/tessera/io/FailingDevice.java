package tessera.io;

import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Storage whose reads fail for a range of each file. Its time passes only in a reader's pauses. */
final class FailingDevice {
  private long from;
  private long to;
  private long millisLeft;

  /** Whether the reads that succeed are only served by the page cache. */
  volatile boolean isDown;

  volatile boolean hasDirectReads = true;

  /** How much the page cache reads at once, all of which fails if one sector does. */
  volatile int folioBytes = 1;

  void failAll() {
    fail(0, Long.MAX_VALUE);
  }

  void fail(long from, long to) {
    failFor(Long.MAX_VALUE, from, to);
  }

  synchronized void failFor(long millis, long from, long to) {
    this.from = from;
    this.to = to;
    this.millisLeft = millis;
  }

  void recover() {
    fail(0, 0);
  }

  private synchronized boolean fails(long position, int length) {
    return millisLeft > 0 && position < to && position + length > from;
  }

  private synchronized void pass(long millis) {
    millisLeft -= millis;
  }

  SectorReader.Source reading(SectorReader.Source file) {
    return new SectorReader.Source() {
      @Override
      public int read(ByteBuffer target, long position) throws IOException {
        int before = (int) (position % folioBytes);
        int length = before + target.remaining();
        if (fails(position - before, length + Math.floorMod(-length, folioBytes))) {
          throw new IOException("Input/output error");
        }
        return file.read(target, position);
      }

      @Override
      public int readPastCache(Path path, ByteBuffer target, long position) throws IOException {
        int length = Math.min(target.remaining(), SECTOR_BYTES - (int) (position % SECTOR_BYTES));
        if (isDown || !hasDirectReads || fails(position, length)) {
          throw new IOException("Input/output error");
        }
        return file.read(target.slice(target.position(), length), position);
      }

      @Override
      public boolean failsPastCache(Path path, int sector) {
        return isDown;
      }

      @Override
      public boolean canReadPastCache(Path path) {
        return hasDirectReads;
      }

      @Override
      public void pause(long millis) {
        pass(millis);
      }
    };
  }
}
