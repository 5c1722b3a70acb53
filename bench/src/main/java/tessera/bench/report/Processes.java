package tessera.bench.report;

import java.util.Map;

/**
 * Measurements of local server processes over an interval, from the kernel and their JVMs.
 *
 * @param residentBytes the highest resident size of any one process so far
 * @param threads their total CPU use, by kind of thread
 * @param pauses all stop-the-world pauses, for garbage collection or any other reason
 * @param busyCores the CPU use of the whole machine, including other processes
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
