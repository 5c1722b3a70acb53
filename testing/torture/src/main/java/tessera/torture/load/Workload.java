package tessera.torture.load;

/**
 * How much load to make.
 *
 * @param boards how many are made before the faults begin; as many again are made during them
 * @param moves the share of edits that name several boards
 */
public record Workload(long seed, int seconds, int editsPerSecond, int boards, double moves) {
  public Workload {
    if (seconds < 1 || editsPerSecond < 1 || boards < 3 || moves < 0 || moves > 1) {
      throw new IllegalArgumentException(
          "--seconds and --rate must be positive, --boards at least 3, and --moves from 0 to 1");
    }
  }
}
