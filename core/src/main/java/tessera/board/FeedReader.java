package tessera.board;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogAnswer.Run.End;
import tessera.api.CatalogRequest;
import tessera.api.EraId;
import tessera.api.EraMark;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.api.Request;
import tessera.app.StateHash;
import tessera.board.multiboard.CommitParticipant;
import tessera.guard.GuardedApp;

/**
 * Serves the feed from one replica. Each answer names the era that it is of, and is withheld if the
 * replica has entered another while it was reading.
 */
record FeedReader(Board board, ReadHandler reads, CommitParticipant participant) {
  void read(CatalogRequest.ReadEdits request, Consumer<Answer> answer) {
    EraMark after = request.after();
    boolean isPlain =
        !request.needsEnd()
            && after.era().equals(era())
            && !board.jumps().hasOneAfter(after.seq())
            && board.seq() - after.seq() >= request.limit();
    if (isPlain) {
      readEdits(request, false, answer);
    } else {
      whenCurrent(answer, () -> judgePlace(request, answer));
    }
  }

  /** Only a current replica may say that the consumer's place is not in the board's past. */
  private void judgePlace(CatalogRequest.ReadEdits request, Consumer<Answer> answer) {
    EraMark after = request.after();
    long shared = Math.min(after.seq(), Math.min(after.era().sharedThrough(era()), board.seq()));
    long resumed = board.jumps().skipRenumberedAfter(board.jumps().lastSeqUpTo(shared));
    if (resumed != after.seq() || shared != after.seq()) {
      answer.accept(new CatalogAnswer.Jump(resumed));
    } else {
      readEdits(request, true, answer);
    }
  }

  private void readEdits(
      CatalogRequest.ReadEdits request, boolean isCurrent, Consumer<Answer> answer) {
    EraId era = era();
    long lastSeq = board.seq();
    long after = request.after().seq();
    End end = isCurrent ? presentEnd() : End.OPEN;
    if (after == lastSeq) {
      answer.accept(new CatalogAnswer.Run(era, List.of(), lastSeq, end));
      return;
    }
    int count = (int) Math.min(request.limit(), lastSeq - after);
    reads.historyForFeed(
        new Request.History(request.board(), after, count),
        given -> {
          if (!isStillIn(era)) {
            answer.accept(board.refusal());
          } else if (given instanceof Answer.Edits page) {
            List<Event.Edit> edits = firstOf(page.events(), request.maxBytes());
            boolean isAll = after + edits.size() == lastSeq;
            answer.accept(
                edits.isEmpty() || edits.get(0).seq() != after + 1
                    ? board.refusal()
                    : new CatalogAnswer.Run(era, edits, lastSeq, isAll ? end : End.OPEN));
          } else {
            answer.accept(given);
          }
        });
  }

  /**
   * A deleted board that still holds a part may yet apply it, and its deletion must follow that.
   */
  private End presentEnd() {
    if (!board.isDeleted()) {
      return End.PRESENT;
    }
    return board.machine().timestampQueue().hasWaiting() ? End.OPEN : End.DELETED;
  }

  private static List<Event.Edit> firstOf(List<Event.Edit> edits, int maxBytes) {
    long bytes = 0;
    for (int i = 0; i < edits.size(); i++) {
      bytes += edits.get(i).opsJson().length;
      if (i > 0 && bytes > maxBytes) {
        return edits.subList(0, i);
      }
    }
    return edits;
  }

  void readEnd(Consumer<Answer> answer) {
    whenCurrent(
        answer,
        () -> answer.accept(new CatalogAnswer.Run(era(), List.of(), board.seq(), presentEnd())));
  }

  void read(CatalogRequest.ReadState request, Consumer<Answer> answer) {
    // A replica that is behind would take its own state for the oldest, or for the present.
    whenCurrent(
        answer,
        () -> {
          EraId era = era();
          Consumer<Answer> found = given -> answer.accept(asState(given, era));
          if (request.fromSeq().isPresent()) {
            long fromSeq = Math.min(request.fromSeq().getAsLong(), board.seq());
            board.queries().past(new PastRequest.Oldest(request.board(), fromSeq), found);
          } else {
            reads.showAtLeast(board.seq(), found);
          }
        });
  }

  private Answer asState(Answer given, EraId era) {
    if (!isStillIn(era)) {
      return board.refusal();
    } else if (given instanceof Answer.Past past) {
      return stateAt(past.seq(), past.hash(), past.stateJson());
    }
    return given instanceof Answer.Found found
        ? stateAt(found.snapshot().seq(), found.snapshot().hash(), found.snapshot().stateJson())
        : given;
  }

  private Answer stateAt(long seq, StateHash hash, byte[] json) {
    String app = GuardedApp.withoutVersion(board.app());
    boolean isFirst = board.jumps().ordinalOf(seq) == 0;
    return new CatalogAnswer.State(board.name(), app, era(), seq, hash, json, isFirst);
  }

  private void whenCurrent(Consumer<Answer> answer, Runnable action) {
    if (!board.canTakeEdits()) {
      answer.accept(board.refusal());
      return;
    }
    participant.answerAfterBarrier(
        () -> new Answer.Reached(board.seq()),
        passed -> {
          if (passed instanceof Answer.Reached) {
            action.run();
          } else {
            answer.accept(passed);
          }
        });
  }

  private boolean isStillIn(EraId era) {
    return board.canAnswer() && era().equals(era);
  }

  private EraId era() {
    return board.machine().eraId();
  }
}
