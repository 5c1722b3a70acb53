/**
 * The requests that clients send to a server and the answers and events that it returns,
 * independent of HTTP and of JSON syntax. Both the gateway and the simulator use these types.
 * Fields named {@code ...Json} are compact UTF-8 JSON.
 */
@NullMarked
package tessera.api;

import org.jspecify.annotations.NullMarked;
