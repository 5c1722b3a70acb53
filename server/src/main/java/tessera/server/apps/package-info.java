/** Finds the apps that a server runs: the built-in ones, and those in its users' jars. */
@NullMarked
package tessera.server.apps;

import org.jspecify.annotations.NullMarked;
