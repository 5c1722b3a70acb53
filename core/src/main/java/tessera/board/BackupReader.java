package tessera.board;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Event;
import tessera.api.Report;
import tessera.api.Request;
import tessera.app.State;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.SeqJumps;
import tessera.guard.AppFailure;
import tessera.guard.GuardedState;

/**
 * Answers a backup's reads. They leave no state behind, and never block an edit. A sealed board
 * answers them too: its deletion may wait for minutes, and the backup has found it listed.
 */
public final class BackupReader {
  /** A state is restored as a test only if this many times its size is free. */
  private static final int FREE_PER_TESTED_BYTE = 4;

  /** A longer replay log would leave a restore too little room for the edits that follow it. */
  private static final int MAX_LOG_BYTES = RestoreUpload.MAX_BYTES / 4 * 3;

  private BackupReader() {}

  static void serve(
      Board board,
      ReadHandler reads,
      SeqJumps jumps,
      BoardMemory memory,
      boolean isRestored,
      BackupRequest.Export export,
      Consumer<Answer> answer) {
    if (!board.canAnswer()) {
      answer.accept(board.refusal());
    } else if (export instanceof BackupRequest.Tail tail) {
      if (tail.after() == 0 && jumps.skipGapsAfter(0) > 0) {
        answer.accept(new Answer.Reached(jumps.skipGapsAfter(0)));
      } else if (jumps.hasOneAfter(tail.after())) {
        // The copy may hold edits that were lost, so it must be taken again.
        answer.accept(new Answer.Invalid(Answer.Invalid.Reason.GONE, "a loss was accepted since"));
      } else if (tail.after() < 0 || tail.after() > board.seq() - tail.count()) {
        answer.accept(board.refusal());
      } else {
        reads.history(new Request.History(tail.board(), tail.after(), tail.count()), answer);
      }
    } else if (export instanceof BackupRequest.Trace) {
      reads.whenCurrentEvenIfSealed(answer, now -> now.accept(trace(board, jumps, isRestored)));
    } else {
      reads.whenCurrentEvenIfSealed(
          answer,
          export instanceof BackupRequest.Copy
              ? now -> reads.show(shown -> now.accept(restorable(board, shown, memory)))
              : now -> now.accept(mark(board)));
    }
  }

  /**
   * A user's app may be unable to write or restore its present state. The backup command need not
   * have the app, so the test is made here.
   */
  private static Answer restorable(Board board, Answer shown, BoardMemory memory) {
    boolean hasAppFailed =
        shown instanceof Answer.Invalid invalid
            && invalid.reason() == Answer.Invalid.Reason.APP_FAILED;
    if (!(shown instanceof Answer.Found || hasAppFailed)
        || !(board.machine().content().state() instanceof GuardedState guarded)) {
      return shown;
    }
    try {
      byte[] saved =
          copyOf(
              guarded,
              shown instanceof Answer.Found found ? found.snapshot().stateJson() : null,
              memory.freeHeapBytes());
      if (saved == null) {
        return new Answer.Invalid(
            Answer.Invalid.Reason.NOT_POSSIBLE,
            "there is too little free memory to test that the application can restore board "
                + board.name()
                + "; give its servers a larger heap");
      }
      return new Answer.Found(
          new Event.Snapshot(board.name(), board.seq(), board.hash(), 0, saved, List.of()));
    } catch (AppFailure failure) {
      board.machine().content().onFailure(failure, board.hash());
      return new Answer.Invalid(
          Answer.Invalid.Reason.APP_FAILED,
          "the application cannot rebuild this board's state; see the server's log");
    }
  }

  /** Whether the state's JSON may not be enough to restore it, as with any user's app. */
  public static boolean needsTest(State state) {
    return state instanceof GuardedState;
  }

  /** Returns the state in a form that can be restored, or null if there is no room to test that. */
  public static byte @Nullable [] restorableCopyOf(State state, byte[] json, long freeBytes) {
    return state instanceof GuardedState guarded ? copyOf(guarded, json, freeBytes) : json;
  }

  /**
   * The test builds a second state. Without room for that, the replay log is sent, which needs no
   * test. So it is if the JSON would count for more than a restore has room for. If the log is too
   * long, the test is made in place, which takes longer.
   *
   * @param json the state's JSON, or null if the app cannot write it
   * @return null if there is no room for either test, and the log is too long
   */
  private static byte @Nullable [] copyOf(
      GuardedState state, byte @Nullable [] json, long freeBytes) {
    long counted = state.memoryBytes();
    boolean mayTest = FREE_PER_TESTED_BYTE * counted <= freeBytes;
    boolean prefersLog =
        !mayTest || (json != null && GuardedState.memoryBytesOf(json) > counted + counted / 4);
    Optional<byte[]> log = prefersLog ? state.logToBackup(MAX_LOG_BYTES) : Optional.empty();
    Supplier<byte[]> written = () -> json != null ? json : state.toJson();
    if (log.isPresent()) {
      return log.get();
    }
    if (mayTest) {
      return state.toBackup(written);
    }
    return state.rebaseBytes() <= freeBytes ? state.toBackupInPlace(written) : null;
  }

  private static Answer trace(Board board, SeqJumps jumps, boolean isRestored) {
    BoardStateMachine machine = board.machine();
    return new Report.Provenance(
        jumps.lastEnd(),
        board.seq(),
        machine.era() + "@" + jumps.lastEnd() + "/" + machine.eraId(),
        board.agreedWallMillis(),
        machine.eraId().toString(),
        machine.tally().hasOverflowed()
            ? null
            : new Report.Provenance.Moves(machine.era(), machine.tally().save(isRestored)),
        machine.marks());
  }

  private static Answer mark(Board board) {
    BoardStateMachine machine = board.machine();
    return new Answer.Marked(
        board.seq(), board.hash(), machine.dedupTable().judged(machine.decisions().all()));
  }
}
