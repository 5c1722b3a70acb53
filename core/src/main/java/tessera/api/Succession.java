package tessera.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import tessera.base.ClusterId;

/**
 * What a restored cluster says about itself to a server of another.
 *
 * @param source the cluster that its backup was taken of, or 0 if that is not known
 * @param replaces whether the operator has said that this cluster takes that one's place
 * @param founded the time of the restore in seconds, or before format 14 that of its founding
 * @param isTrial true if the operator has said that this cluster must never stop that one. It is
 *     left out otherwise, and before format 14
 */
public record Succession(
    long source,
    boolean replaces,
    long founded,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean isTrial) {
  public Succession {
    isTrial = (Boolean.TRUE.equals(isTrial) && !replaces) ? true : null;
  }

  public Succession(long source, boolean replaces, long founded) {
    this(source, replaces, founded, null);
  }

  /** Whether the cluster gives way to any server of its source, whatever edits it has. */
  public boolean yields() {
    return isTrial != null;
  }

  /**
   * Whether the cluster with this succession comes after another one, which is not its kin. Of two
   * that were restored in one lineage, neither from the other, only the clocks can tell. That
   * decides which is fenced, and costs neither any data.
   *
   * @param theirs null if the other cluster was never restored, or its build does not say
   */
  public boolean follows(ClusterId own, ClusterId other, @Nullable Succession theirs) {
    if (comesFrom(other)) {
      return true;
    }
    int lineage = ClusterId.lineageOf(source != 0 ? source : own.id());
    return ClusterId.lineageOf(other.id()) == lineage
        && (theirs == null || (!theirs.comesFrom(own) && theirs.founded < founded));
  }

  private boolean comesFrom(ClusterId cluster) {
    return cluster.id() == source || cluster.ancestors().contains(source);
  }
}
