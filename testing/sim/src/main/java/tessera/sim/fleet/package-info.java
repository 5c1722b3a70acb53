/**
 * A whole cluster with its clients and checkers, in one thread, for scenarios such as:
 *
 * <pre>{@code
 * var fleet = SimulatedFleet.withSeed(7);
 * var board = fleet.createBoard("north-quay", A, B, C); // A is the sequencer.
 * fleet.network().cut(A, C);
 * var booking = fleet.planner("ines").submit(board, book("aurora", "B1", 0, 10));
 * fleet.runUntil(booking::isConfirmed);
 * fleet.crash(A);
 * fleet.runUntil(() -> board.hasView(B, C));
 * assertThat(board.on(C).appliedEdits()).containsOnlyOnce(booking.id());
 * }</pre>
 *
 * <p>Nothing happens except within the {@code run...} methods and those that say that they wait.
 */
@NullMarked
package tessera.sim.fleet;

import org.jspecify.annotations.NullMarked;
