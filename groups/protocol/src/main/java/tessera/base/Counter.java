package tessera.base;

/** A count or a level that the server's own thread changes and its metrics report. */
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
