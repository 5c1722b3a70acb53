package tessera.io;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Tells Linux how soon a thread needs a core that others want too. Neither kind needs a privilege,
 * and neither can starve a thread. It has no effect before Java 22.
 */
public enum ThreadPriority {
  /**
   * From Linux 6.12 on, a thread with short slices takes a core when it wakes. Otherwise it may
   * wait for 3 ms. Its share of the core stays the same.
   */
  URGENT(0, MICROSECONDS.toNanos(300)),

  /** It gets a quarter of a core that an ordinary thread wants too. */
  BACKGROUND(5, 0);

  private static final boolean IS_ARM = "aarch64".equals(System.getProperty("os.arch"));
  private static final int SCHED_SETATTR = IS_ARM ? 274 : 314;
  private static final int SCHED_GETATTR = SCHED_SETATTR + 1;

  // The layout of struct sched_attr.
  private static final int BYTES = 48;
  private static final int POLICY = 4;
  private static final int NICE = 16;
  private static final int SLICE = 24;
  private static final int SCHED_OTHER = 0;

  private final int nicer;
  private final long sliceNanos;

  ThreadPriority(int nicer, long sliceNanos) {
    this.nicer = nicer;
    this.sliceNanos = sliceNanos;
  }

  /**
   * Gives a thread this priority, relative to that of the process's first thread. A process that an
   * operator has given another policy is left alone.
   *
   * @param thread the kernel's number for it
   * @return whether the kernel took it
   */
  public boolean giveTo(long thread) {
    if (!Libc.isSupported()) {
      return false;
    }
    var attributes = ByteBuffer.allocateDirect(BYTES).order(ByteOrder.nativeOrder());
    try {
      long address = Libc.addressOf(attributes);
      if (Libc.syscall(SCHED_GETATTR, ProcessHandle.current().pid(), address, BYTES, 0, 0) != 0
          || attributes.getInt(POLICY) != SCHED_OTHER) {
        return false;
      }
      attributes.putInt(NICE, attributes.getInt(NICE) + nicer).putLong(SLICE, sliceNanos);
      return Libc.syscall(SCHED_SETATTR, thread, address, 0, 0, 0) == 0;
    } finally {
      Reference.reachabilityFence(attributes);
    }
  }
}
