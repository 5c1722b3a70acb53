/**
 * {@code ./tessera bench}: an open-loop load generator that uses only the public API.
 *
 * <p>The {@code workload} package defines the load, {@code rig} runs and observes servers, {@code
 * load} sends edits and checks the answers, and {@code report} presents the results.
 */
@NullMarked
package tessera.bench;

import org.jspecify.annotations.NullMarked;
