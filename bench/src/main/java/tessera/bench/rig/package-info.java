/** The servers and the machine, from outside: starting them, failing them, and measuring them. */
@NullMarked
package tessera.bench.rig;

import org.jspecify.annotations.NullMarked;
