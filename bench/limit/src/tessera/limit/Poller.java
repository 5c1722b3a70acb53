package tessera.limit;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import tessera.limit.Linux.Call;

/** One thread's edge-triggered epoll set. Every wait must be shorter than a second. */
final class Poller {
  private static final int MAX_EVENTS = 1024;
  private static final int EVENT_BYTES = 12;
  private static final int TAG_OFFSET = 4;
  private static final int EPOLL_CTL_ADD = 1;
  private static final int EPOLLIN_EPOLLET = 0x80000001;
  private static final long SHORTEST_NAP_NANOS = 5_000;

  private final int epoll = Linux.call(Call.EPOLL_CREATE1, 0, 0, 0, 0);
  private final MemorySegment events = Linux.allocate(MAX_EVENTS * EVENT_BYTES);
  private final MemorySegment newEvent = Linux.allocate(EVENT_BYTES);
  private final MemorySegment timespec = Linux.allocate(2 * Long.BYTES);

  void add(int descriptor, int tag) {
    newEvent.set(JAVA_INT, 0, EPOLLIN_EPOLLET);
    newEvent.set(JAVA_INT, TAG_OFFSET, tag);
    Linux.call(Call.EPOLL_CTL, epoll, EPOLL_CTL_ADD, descriptor, newEvent.address());
  }

  /** Returns how many descriptors became readable. {@link #tag} says which. */
  int poll(long timeoutNanos) {
    return Linux.attempt(
        Call.EPOLL_PWAIT2, epoll, events.address(), MAX_EVENTS, timespec(timeoutNanos));
  }

  int tag(int index) {
    return events.get(JAVA_INT, (long) index * EVENT_BYTES + TAG_OFFSET);
  }

  /** Sleeps until that time, whatever arrives meanwhile. */
  void napUntil(long wakeNanos) {
    long nanos = wakeNanos - System.nanoTime();
    if (nanos > SHORTEST_NAP_NANOS) {
      Linux.attempt(Call.NANOSLEEP, timespec(nanos), 0, 0, 0);
    }
  }

  private long timespec(long nanos) {
    timespec.set(JAVA_LONG, Long.BYTES, nanos);
    return timespec.address();
  }
}
