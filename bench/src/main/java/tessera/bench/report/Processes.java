package tessera.bench.report;

import java.util.Map;

/**
 * Local servers over a stretch of time, as the kernel and their JVMs saw them.
 *
 * @param residentBytes the most that any one has had resident so far
 * @param threads their CPU together, by kind of thread
 * @param pauses each time that a JVM stopped all its threads, to collect or for any other reason
 * @param busyCores the whole machine's, whoever used them
 */
public record Processes(
    long residentBytes, Map<String, Cores> threads, LatencyHistogram pauses, double busyCores) {
  /** CPU seconds, or CPU seconds a second. */
  public record Cores(double user, double system) {
    public Cores plus(Cores other) {
      return new Cores(user + other.user, system + other.system);
    }

    public Cores times(double factor) {
      return new Cores(user * factor, system * factor);
    }

    public double total() {
      return user + system;
    }
  }
}
