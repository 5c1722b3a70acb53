/**
 * {@code ./tessera bench}: an open-loop load generator that uses only the public API.
 *
 * <p>A {@code workload} says what to offer, the {@code rig} runs and observes servers, the {@code
 * load} offers edits and checks the answers, and a {@code report} holds the figures.
 */
@NullMarked
package tessera.bench;

import org.jspecify.annotations.NullMarked;
