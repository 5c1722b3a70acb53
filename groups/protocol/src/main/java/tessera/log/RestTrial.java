package tessera.log;

/** Switches the log's rest, and whether a sync ends a paced thread's sleep, every second. */
public final class RestTrial {
  private static final long[] REST_MICROS = {2000, 1000, 500, 250, 0, 1000, 500, 0};

  public static volatile Thread paced = new Thread();

  private RestTrial() {}

  private static int variant() {
    return (int) (System.currentTimeMillis() / 1000 % REST_MICROS.length);
  }

  static long restNanos() {
    return 1000 * REST_MICROS[variant()];
  }

  public static void onSynced() {
    if (variant() >= 5) {
      java.util.concurrent.locks.LockSupport.unpark(paced);
    }
  }
}
