/**
 * Asks every server for the state of its replicas, and works out what the answers mean.
 *
 * <p>A survey changes nothing, and works even when the directory is down.
 */
@NullMarked
package tessera.control.survey;

import org.jspecify.annotations.NullMarked;
