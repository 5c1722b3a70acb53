/**
 * Who a client is and what it may do: tokens signed under the cluster's secret or by the operator's
 * identity provider, and the rights that they carry. Safe to use from any thread.
 */
@NullMarked
package tessera.server.auth;

import org.jspecify.annotations.NullMarked;
