/**
 * The checker's own berth plan, written from the public contract. It is immutable and favours being
 * obviously right over being fast.
 */
@NullMarked
package tessera.torture.plan;

import org.jspecify.annotations.NullMarked;
