package tessera.board;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EraId;
import tessera.api.EraMark;
import tessera.api.Request;
import tessera.board.machine.AppRegistry;

/** Keeps a number that a client has seen in another era from matching one of this board's. */
record EraGuard(Board board, AppRegistry apps) {
  /**
   * Rejects operations that name a version from beyond the past that the client shares with the
   * board, or returns null. The group must order that outcome, since another attempt at the edit
   * may name its versions otherwise.
   */
  Answer.@Nullable Rejected objectionTo(@Nullable EraMark seen, byte[] opsJson, long ifSeq) {
    EraId era = board.machine().eraId();
    if (seen == null || !seen.straysFrom(era)) {
      return null;
    }
    long version = Math.max(ifSeq, apps.latestVersionNamedIn(board.app(), opsJson));
    return version <= seen.era().sharedThrough(era)
        ? null
        : new Answer.Rejected(
            board.name(),
            board.seq(),
            "changed",
            "version " + version + " is from before a loss or a restore; read the board again");
  }

  /**
   * Says whether a client can go on from this place. Only a current replica says that it cannot.
   */
  void check(EraMark seen, Consumer<Answer> answer) {
    if (isElsewhere(seen)) {
      board.whenCurrent(answer, current -> current.accept(answerTo(seen)));
    } else {
      answer.accept(answerTo(seen));
    }
  }

  private Answer answerTo(EraMark seen) {
    if (isElsewhere(seen)) {
      return Answer.Invalid.OTHER_ERA;
    }
    return board.machine().eraId().leadsTo(seen.era()) || board.jumps().hasOneAfter(seen.seq())
        ? new Answer.Reached(board.seq())
        : Request.EraCheck.OTHER_ERA_FOLLOWS;
  }

  /**
   * A side that was declared lost may still work. It is merely behind a client that has seen its
   * successor, and must not take that client back.
   */
  private boolean isElsewhere(EraMark seen) {
    EraId era = board.machine().eraId();
    return seen.straysFrom(era) && !(era.leadsTo(seen.era()) && board.seq() < seen.seq());
  }
}
