/**
 * The messages that replicas exchange and the entries that they log, with their encodings. These
 * are immutable values. {@link tessera.group.message.QuorumRule} says which sets of reports are
 * enough for a view change.
 */
@NullMarked
package tessera.group.message;

import org.jspecify.annotations.NullMarked;
