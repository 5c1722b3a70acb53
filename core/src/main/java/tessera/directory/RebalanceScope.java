package tessera.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;

/**
 * What a rebalancing review may do in addition to carrying out operators' commands. The sender
 * decides this, because it depends on time and the directory's state machine has no clock.
 *
 * @param dead the servers that have been down for long enough to be replaced
 * @param maySpread whether the fleet has been quiet for long enough to balance its load
 * @param absences left out before format 13, which has no stand-ins
 */
public record RebalanceScope(
    List<ServerId> dead,
    boolean maySpread,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Absences absences) {
  /**
   * The servers that are away, or have only just returned.
   *
   * @param missing those that have been down for long enough to be stood in for
   * @param unsettled those that are up again, but may not yet take a place on any roster
   */
  public record Absences(List<ServerId> missing, List<ServerId> unsettled) {}

  public RebalanceScope(List<ServerId> dead, boolean maySpread) {
    this(dead, maySpread, null);
  }
}
