package tessera.io;

import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.function.IntConsumer;

/** Reads a file in spite of sectors that the device cannot read, as after a power loss. */
final class SectorReader {
  /** The JDK keeps a native buffer as large as a thread's largest read. */
  private static final int CHUNK_BYTES = 256 << 10;

  /** Works like {@link java.nio.channels.FileChannel#read(ByteBuffer, long)}. */
  interface Source {
    int read(ByteBuffer target, long position) throws IOException;
  }

  private SectorReader() {}

  /**
   * Returns zeros for the bytes beyond the end of the file, and for each unreadable sector, whose
   * offset it passes to the callback.
   */
  static byte[] read(Source file, int offset, int length, IntConsumer onUnreadable)
      throws IOException {
    byte[] bytes = new byte[length];
    int suspectUntil = 0;
    for (int done = 0; done < length; ) {
      int inSector = (offset + done) % SECTOR_BYTES;
      boolean isSingleSector = done < suspectUntil;
      int wanted = Math.min(isSingleSector ? SECTOR_BYTES - inSector : CHUNK_BYTES, length - done);
      try {
        int read = file.read(ByteBuffer.wrap(bytes, done, wanted), (long) offset + done);
        if (read < 0) {
          break;
        }
        done += read;
      } catch (ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        if (isSingleSector) {
          onUnreadable.accept(offset + done - inSector);
          done += wanted;
        } else {
          suspectUntil = done + wanted;
        }
      }
    }
    return bytes;
  }
}
