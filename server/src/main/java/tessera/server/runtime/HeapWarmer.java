package tessera.server.runtime;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Touches the young generation on a thread for which no client waits, by filling it with garbage.
 *
 * <p>On a virtual machine the first touch of a huge page can take 30 ms, and a thread that shares
 * its core then waits for many times as long. The JVM's own pre-touching would delay every start,
 * give idle servers their whole heap, and lengthen each pause in which the heap grows. See
 * journal/default-settings.md.
 */
final class HeapWarmer {
  /** A server whose lane has had this many requests is in real use, and will need the memory. */
  private static final long REQUESTS_BEFORE_WARMING = 1_000;

  /** A much larger array would be allocated outside the young generation. */
  private static final int CHUNK_BYTES = 64 << 10;

  private static final AtomicBoolean HAS_STARTED = new AtomicBoolean();

  /** Keeps the compiler from removing the allocations. */
  private static final AtomicReference<byte[]> LATEST = new AtomicReference<>();

  private long requests;

  /** Counts one lane's requests. A single core has no time to spare, and is left alone. */
  void onRequests(int count) {
    requests += count;
    if (requests >= REQUESTS_BEFORE_WARMING
        && !HAS_STARTED.get()
        && HAS_STARTED.compareAndSet(false, true)
        && Runtime.getRuntime().availableProcessors() > 1) {
      var thread = new Thread(HeapWarmer::fillOnce, "heap-warmer");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private static void fillOnce() {
    for (long left = Runtime.getRuntime().totalMemory(); left > 0; left -= CHUNK_BYTES) {
      LATEST.set(new byte[CHUNK_BYTES]);
    }
  }
}
