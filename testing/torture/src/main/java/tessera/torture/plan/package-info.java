/**
 * The checker's reference models of the berth plan and the JSON document, written from the public
 * contract. They are immutable, and favour being obviously right over being fast.
 */
@NullMarked
package tessera.torture.plan;

import org.jspecify.annotations.NullMarked;
