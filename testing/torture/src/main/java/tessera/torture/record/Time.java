package tessera.torture.record;

import java.util.Locale;

/** The record's unit of time, the microsecond. */
public final class Time {
  public static final long MILLISECOND = 1_000;
  public static final long SECOND = 1_000_000;

  private Time() {}

  public static String show(long micros) {
    return String.format(Locale.ROOT, "%.3fs", micros / (double) SECOND);
  }
}
