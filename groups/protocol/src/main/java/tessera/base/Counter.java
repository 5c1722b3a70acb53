package tessera.base;

/**
 * A counter or gauge value. Only the server's event loop changes it, and {@link Metrics} reports
 * it.
 */
public final class Counter {
  private long value;

  public void increment() {
    value++;
  }

  public void add(long amount) {
    value += amount;
  }

  public long value() {
    return value;
  }
}
