package tessera.board;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.board.machine.AppRegistry;
import tessera.board.machine.BoardRefusals;

/**
 * Keeps a replica from multicasting operations that name a version which it has not reached, until
 * it is known to be up to date.
 *
 * <p>A replica that has been cut off may have logged another edit at that {@code seq}. If it then
 * survived an accepted loss, it would apply both, and the version would match the wrong edit.
 */
record VersionBarrier(Board board, AppRegistry apps) {
  boolean isOpenTo(byte[] opsJson) {
    return apps.latestVersionNamedIn(board.app(), opsJson) <= board.seq();
  }

  /** Runs the action once the replica is up to date, or else refuses. */
  void await(Consumer<Answer> answer, Runnable action) {
    board
        .group()
        .afterBarrier(
            () -> {
              if (board.canAnswer()) {
                action.run();
              } else {
                answer.accept(board.refusal());
              }
            },
            () -> answer.accept(BoardRefusals.noMajority(board.group())));
  }
}
