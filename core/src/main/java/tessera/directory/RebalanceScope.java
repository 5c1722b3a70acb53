package tessera.directory;

import java.util.List;
import tessera.base.ServerId;

/**
 * What a rebalancing review may do in addition to carrying out operators' commands. The sender
 * decides this, because it depends on time and the directory's state machine has no clock.
 *
 * @param dead the servers that have been down for long enough to be replaced
 * @param maySpread whether the fleet has been quiet for long enough to balance its load
 */
public record RebalanceScope(List<ServerId> dead, boolean maySpread) {}
