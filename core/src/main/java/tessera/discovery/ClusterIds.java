package tessera.discovery;

import java.util.random.RandomGenerator;

/**
 * Chooses clusters' ids. A cluster that is restored from a backup keeps the upper half of the old
 * cluster's id, so that a surviving server can tell its successor from an unrelated cluster.
 */
public final class ClusterIds {
  private ClusterIds() {}

  /** Returns the part of an id that restores keep. It is 0 if the id is. */
  public static int lineageOf(long cluster) {
    return (int) (cluster >>> Integer.SIZE);
  }

  /** Returns a new positive id of this lineage, or of a new lineage if that is 0. */
  public static long choose(int lineage, RandomGenerator random) {
    long id = random.nextLong(1, Long.MAX_VALUE);
    return lineage == 0 ? id : ((long) lineage << Integer.SIZE) | (id & 0xFFFF_FFFFL);
  }
}
