/**
 * The operator's policy file, which revokes tokens and sets quotas. Each server reads its own copy,
 * so a change needs no majority.
 */
@NullMarked
package tessera.server.policy;

import org.jspecify.annotations.NullMarked;
