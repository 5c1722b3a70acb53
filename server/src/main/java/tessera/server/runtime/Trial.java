package tessera.server.runtime;

import io.netty.channel.ManualIoEventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Switches for one comparison. The mode changes every four seconds, on all servers at once. */
public final class Trial {
  public static final boolean MERGED = Boolean.getBoolean("merged");
  public static final Queue<ManualIoEventLoop> LOOPS = new ConcurrentLinkedQueue<>();
  private static final String[] MODES = System.getProperty("modes", "fp").split(",", -1);

  /** Floating or pinned (f, n); then paced, paced briefly, sleeping or busy polling (p, q, s, b). */
  static volatile String mode = MODES[0];

  private Trial() {}

  static void update() {
    mode = MODES[(int) (System.currentTimeMillis() / 4000 % MODES.length)];
  }
}
