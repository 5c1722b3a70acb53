package tessera.directory;

import java.util.List;
import tessera.base.ServerId;

/**
 * What a review may do beyond the operator's orders. These depend on time, which the directory's
 * state machine does not have.
 *
 * @param dead the servers that have been down for long enough to be replaced
 * @param maySpread whether the fleet has been calm for long enough to even out its load
 */
public record RebalanceScope(List<ServerId> dead, boolean maySpread) {}
