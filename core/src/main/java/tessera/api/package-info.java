/**
 * What clients ask of a server and what it tells them, free of HTTP and of JSON's syntax. The
 * gateway and the simulator both speak it. Fields named {@code ...Json} are compact UTF-8 JSON.
 */
@NullMarked
package tessera.api;

import org.jspecify.annotations.NullMarked;
