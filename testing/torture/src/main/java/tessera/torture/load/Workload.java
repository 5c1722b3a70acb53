package tessera.torture.load;

/**
 * How much load to make.
 *
 * @param boards how many are made before the faults begin; as many again are made during them
 * @param moves the share of edits that name several boards
 * @param briefWatches whether local watches are closed most of the time; a follower that is watched
 *     never defers an edit
 */
public record Workload(
    long seed, int seconds, int editsPerSecond, int boards, double moves, boolean briefWatches) {
  public Workload {
    if (seconds < 1 || editsPerSecond < 1 || boards < 3 || moves < 0 || moves > 1) {
      throw new IllegalArgumentException(
          "--seconds and --rate must be positive, --boards at least 3, and --moves from 0 to 1");
    }
  }
}
