package tessera.node;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.HalfMove;
import tessera.api.Report;
import tessera.control.admin.CommandHandler;
import tessera.control.recovery.HalfMoveAudit;
import tessera.directory.DirectoryMirror;
import tessera.discovery.BoardResolver;
import tessera.routing.TimeoutQueue;

/** Answers {@link Command.Describe}: the survey of a board's replicas, and then its half moves. */
final class BoardDescriber {
  /** Beyond this many audits, a report says that its board is unchecked. */
  private static final int MAX_AUDITS = 64;

  private final CommandHandler commands;
  private final DirectoryMirror mirror;
  private final BoardResolver resolver;
  private final TimeoutQueue deadlines;
  private int audits;

  BoardDescriber(
      CommandHandler commands,
      DirectoryMirror mirror,
      BoardResolver resolver,
      TimeoutQueue deadlines) {
    this.commands = commands;
    this.mirror = mirror;
    this.resolver = resolver;
    this.deadlines = deadlines;
  }

  void submit(Command.Describe describe, long deadlineNanos, Consumer<Answer> answer) {
    commands.submit(
        describe,
        deadlineNanos,
        given -> {
          if (given instanceof Report.Board report) {
            addHalfMoves(report, deadlineNanos, answer);
          } else {
            answer.accept(given);
          }
        });
  }

  private void addHalfMoves(Report.Board report, long deadlineNanos, Consumer<Answer> answer) {
    String board = report.entry().board();
    if (audits == MAX_AUDITS) {
      var busy = new HalfMove.Unchecked(board, "too many boards are being checked; ask again");
      answer.accept(report.with(List.of(), List.of(busy)));
      return;
    }
    audits++;
    // The answer may have to pass through another server.
    long endNanos = deadlineNanos - (deadlineNanos - deadlines.nanos()) / 8;
    new HalfMoveAudit(
            board,
            mirror,
            resolver,
            deadlines,
            endNanos,
            (halves, unchecked) -> {
              audits--;
              answer.accept(report.with(halves, unchecked));
            })
        .begin();
  }
}
