/**
 * Reads what releases before disk format 11 have stored, and holds the rules by which their logs
 * are replayed. Nobody who studies the present system needs this package.
 *
 * <p>Its classes return present types, so that a caller keeps at most one branch. It is therefore
 * the one package that both uses and is used by others. {@code ArchitectureTest} keeps old formats'
 * numbers out of all the rest.
 *
 * <p>The thread of the event loop owns everything here.
 */
@NullMarked
package tessera.migration;

import org.jspecify.annotations.NullMarked;
