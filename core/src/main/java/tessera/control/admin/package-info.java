/** Executes operators' commands, and builds the reports that answer them. */
@NullMarked
package tessera.control.admin;

import org.jspecify.annotations.NullMarked;
