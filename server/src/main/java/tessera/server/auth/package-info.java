/**
 * Authentication and authorization: tokens signed with the cluster's secret or by the operator's
 * identity provider, and the rights that they carry. Everything here is thread-safe.
 */
@NullMarked
package tessera.server.auth;

import org.jspecify.annotations.NullMarked;
