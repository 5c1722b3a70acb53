package tessera.server.backup;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Limits the bytes of the requests in flight to what the link carries well within a timeout.
 * Requests that share a slow link would otherwise all time out together, and be sent again for
 * ever. The window grows with each prompt answer, and halves at a timeout, as TCP's does.
 */
final class UploadWindow {
  /** Smaller requests neither wait nor count. */
  private static final int SMALL_BYTES = 2 << 10;

  private static final long FIRST_BYTES = 256 << 10;

  /** A request that fills the window by itself is given the time that it takes at this rate. */
  private static final int SLOWEST_BYTES_PER_MILLI = 8;

  private final int timeoutMillis;
  private long limitBytes = FIRST_BYTES;
  private long inFlightBytes;

  /** When a large request timed out, if none has been answered since. */
  private OptionalLong silentSinceNanos = OptionalLong.empty();

  UploadWindow(int timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
  }

  /** Waits until the request may be sent, and returns how long its answer may take. */
  synchronized int acquire(int bytes) throws InterruptedException {
    while (!admits(bytes)) {
      wait();
    }
    inFlightBytes += counted(bytes);
    return timeoutMillis + (counted(bytes) > limitBytes ? bytes / SLOWEST_BYTES_PER_MILLI : 0);
  }

  synchronized boolean admits(int bytes) {
    return counted(bytes) == 0 || inFlightBytes == 0 || inFlightBytes + bytes <= limitBytes;
  }

  /** Is called before {@link #release}. A window that is not being used does not grow. */
  synchronized void onAnswered(int bytes, long afterMillis) {
    silentSinceNanos = OptionalLong.empty();
    if (afterMillis < timeoutMillis / 4 && 2 * inFlightBytes > limitBytes) {
      limitBytes += counted(bytes);
    }
  }

  synchronized void onTimeout(int bytes, long nowNanos) {
    if (counted(bytes) > 0) {
      limitBytes /= 2;
      silentSinceNanos = OptionalLong.of(silentSinceNanos.orElse(nowNanos));
    }
  }

  /**
   * Whether no server has answered for this long. Requests that take turns would otherwise each
   * spend that time by themselves.
   */
  synchronized boolean isSilentFor(Duration patience, long nowNanos) {
    return nowNanos - silentSinceNanos.orElse(nowNanos) > patience.toNanos();
  }

  synchronized void release(int bytes) {
    inFlightBytes -= counted(bytes);
    notifyAll();
  }

  private static int counted(int bytes) {
    return bytes < SMALL_BYTES ? 0 : bytes;
  }
}
