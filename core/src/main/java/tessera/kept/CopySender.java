package tessera.kept;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Command.CopyPiece.Kind;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.group.api.SetAsideCopy;
import tessera.group.store.SetAsideCursor;

/**
 * Sends one kept copy to one {@link CopyReceiver}: its log, and then its history, piece by piece.
 */
final class CopySender {
  enum Outcome {
    /**
     * The server has the copy, or is getting it from another. That is no proof for giving it up.
     */
    TAKEN,
    /** The server has found that the board has all of the copy's edits. */
    COVERED,
    /** This server has just failed to read a part that it could read before. */
    UNREADABLE,
    FAILED
  }

  /** Enough for a piece on a narrow link. */
  static final long TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** A log refuses a piece while it prepares a segment for it. */
  private static final int MAX_REFUSALS = 5;

  private static final long RETRY_NANOS = MILLISECONDS.toNanos(200);

  private final LocalCopy kept;
  private final CopySummary summary;
  private final SetAsideCursor cursor;
  private final String transfer;
  private final long setAsideAt;
  private final ServerId target;
  private final BooleanSupplier isKept;
  private final CopyCalls calls;
  private final Consumer<Outcome> done;
  private int pieces;
  private long logBytes;

  CopySender(
      LocalCopy kept,
      CopySummary summary,
      SetAsideCursor cursor,
      String transfer,
      long setAsideAt,
      ServerId target,
      BooleanSupplier isKept,
      CopyCalls calls,
      Consumer<Outcome> done) {
    this.kept = kept;
    this.summary = summary;
    this.cursor = cursor;
    this.transfer = transfer;
    this.setAsideAt = setAsideAt;
    this.target = target;
    this.isKept = isKept;
    this.calls = calls;
    this.done = done;
  }

  void start() {
    ask(
        new Command.CheckCopy(kept.name),
        answer -> {
          if (answer instanceof Report.CopyHeld held) {
            done.accept(held.isCovered() ? Outcome.COVERED : Outcome.TAKEN);
          } else if (answer instanceof Answer.Invalid) {
            offer(kept.copy);
          } else {
            done.accept(Outcome.FAILED);
          }
        });
  }

  private void offer(SetAsideCopy copy) {
    boolean isIntact = copy.wasIntact() && summary.isReadWhole();
    send(
        new Command.OfferCopy(
            kept.name,
            transfer,
            kept.original(),
            setAsideAt,
            copy.bytes(),
            copy.isPacked(),
            isIntact),
        0,
        this::sendLog);
  }

  private void sendLog() {
    cursor.next(
        step -> {
          if (step instanceof SetAsideCursor.Piece piece) {
            logBytes += piece.bytes().length;
            send(
                piece.isOfCheckpoint() ? Kind.CHECKPOINT : Kind.RECORDS,
                piece.bytes(),
                this::sendLog);
          } else if (logBytes == summary.logBytes()) {
            sendHistory(summary.jumps().ordinalOf(kept.historyAfter(summary)));
          } else {
            done.accept(Outcome.UNREADABLE);
          }
        });
  }

  private void sendHistory(long after) {
    long last = summary.jumps().ordinalOf(summary.checkpointSeq());
    if (after >= last) {
      send(Kind.END, new byte[0], () -> done.accept(Outcome.TAKEN));
    } else {
      kept.history.export(
          after,
          last,
          (edits, reached) -> send(Kind.HISTORY, edits, () -> sendHistory(reached)),
          () -> done.accept(Outcome.UNREADABLE));
    }
  }

  private void send(Kind kind, byte[] bytes, Runnable then) {
    send(new Command.CopyPiece(kept.name, transfer, pieces++, kind, bytes), MAX_REFUSALS, then);
  }

  private void send(Command.Duplication step, int retries, Runnable then) {
    ask(
        step,
        answer -> {
          if (answer instanceof Answer.Reached) {
            then.run();
          } else if (answer instanceof Answer.Refused && retries > 0) {
            calls.deadlines().after(RETRY_NANOS, () -> send(step, retries - 1, then));
          } else {
            done.accept(answer instanceof Answer.Created ? Outcome.TAKEN : Outcome.FAILED);
          }
        });
  }

  private void ask(Command.Duplication step, Consumer<Answer> answer) {
    if (isKept.getAsBoolean()) {
      calls.ask(target, kept.name, step, calls.deadlines().nanos() + TIMEOUT_NANOS, answer);
    } else {
      done.accept(Outcome.FAILED);
    }
  }
}
