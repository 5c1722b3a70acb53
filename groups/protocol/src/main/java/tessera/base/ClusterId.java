package tessera.base;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A cluster's id, with the ids that it had before its directory was recovered. Servers with
 * different ids have no session, so a recovery separates its servers from those that it took for
 * lost.
 *
 * <p>All ids of one cluster share their upper half, the <em>lineage</em>. A cluster that is
 * restored from a backup keeps the lineage too, but has no ancestors.
 *
 * @param id 0 for a server that has yet to learn its cluster
 * @param generation the era of the directory that took this id, which is 0 until it is recovered
 * @param ancestors the ids of the generations before this one, the latest last. Only the last
 *     {@link #MAX_ANCESTORS} are kept, so that the whole fits in a hello. A server that has missed
 *     more recoveries than that is treated as one of a rival directory
 */
public record ClusterId(long id, int generation, List<Long> ancestors) {
  public static final ClusterId NONE = of(0);

  public static final int MAX_ANCESTORS = 8;

  /** The most that {@link #write} produces. */
  public static final int MAX_BYTES = 8 + 2 + 1 + 5 * MAX_ANCESTORS;

  private static final long LOWER_HALF = 0xFFFF_FFFFL;
  private static final int OFFSET_BITS = 39;

  public ClusterId {
    if (ancestors.size() != Math.min(generation, MAX_ANCESTORS)
        || ancestors.stream().anyMatch(ancestor -> lineageOf(ancestor) != lineageOf(id))) {
      throw new IllegalArgumentException("each recent generation has an id of the same lineage");
    }
    ancestors = List.copyOf(ancestors);
  }

  /** Returns the id of a cluster that was never recovered. */
  public static ClusterId of(long id) {
    return new ClusterId(id, 0, List.of());
  }

  /** Returns the part of an id that recoveries and restores keep. It is 0 if the id is. */
  public static int lineageOf(long id) {
    return (int) (id >>> Integer.SIZE);
  }

  /** Returns a new positive id of this lineage, or of a new lineage if that is 0. */
  public static long choose(int lineage, RandomGenerator random) {
    long id = random.nextLong(1, Long.MAX_VALUE);
    return lineage == 0 ? id : withLineage(lineage, id);
  }

  public static ClusterId read(Decoder in) {
    long id = in.fixed64();
    int generation = in.int31();
    List<Long> ancestors = in.list(from -> withLineage(lineageOf(id), from.number()));
    if (ancestors.size() != Math.min(generation, MAX_ANCESTORS)) {
      throw new MalformedException("a cluster's ancestors do not match its generation");
    }
    return new ClusterId(id, generation, ancestors);
  }

  public void write(Encoder out) {
    out.fixed64(id).number(generation);
    out.list(ancestors, (ancestor, to) -> to.number(ancestor & LOWER_HALF));
  }

  /**
   * Returns the id of a directory that is recovered from this one. Any generations in between count
   * as this one's.
   *
   * @param entropy its lower half becomes that of the new id
   */
  public ClusterId descendant(int laterGeneration, long entropy) {
    var ids = new ArrayList<>(ancestors);
    for (int each = generation; each < laterGeneration; each++) {
      ids.add(id);
    }
    return new ClusterId(
        withLineage(lineageOf(id), entropy),
        laterGeneration,
        ids.subList(Math.max(0, ids.size() - MAX_ANCESTORS), ids.size()));
  }

  /** Whether one or more recoveries have led from the other to this one. */
  public boolean descendsFrom(ClusterId other) {
    return ancestors.contains(other.id);
  }

  /**
   * Counts the generations, from 0 on, that the two have in common. What a directory of such a
   * generation has issued means the same in both.
   */
  public int generationsSharedWith(ClusterId other) {
    int oldest = Math.max(generation - ancestors.size(), other.generation - other.ancestors.size());
    for (int each = Math.min(generation, other.generation); each >= oldest; each--) {
      if (idIn(each) == other.idIn(each)) {
        return each + 1;
      }
    }
    return 0;
  }

  /** Whether only recoveries have led to the two from one directory. */
  public boolean isKinOf(ClusterId other) {
    return generationsSharedWith(other) > 0;
  }

  /** Returns a number below 2^39 that is as random as the id, and so differs between rivals. */
  public long seqOffset() {
    return (id & LOWER_HALF) << (OFFSET_BITS - Integer.SIZE);
  }

  @Override
  public String toString() {
    return Long.toHexString(id);
  }

  private long idIn(int some) {
    return some == generation ? id : ancestors.get(ancestors.size() - (generation - some));
  }

  private static long withLineage(int lineage, long lowerHalf) {
    return ((long) lineage << Integer.SIZE) | (lowerHalf & LOWER_HALF);
  }
}
