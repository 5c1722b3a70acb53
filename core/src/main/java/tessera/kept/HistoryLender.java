package tessera.kept;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.board.HistoryCopier;

/**
 * Finds, among a board's kept copies, edits that the board has applied and its history lacks. So a
 * disk that returns after a loss gives back whatever history only it has.
 */
public record HistoryLender(CopyCalls calls, CopyRouter router) implements HistoryCopier.Lender {
  /** Most boards have no kept copy, and other boards' histories wait meanwhile. */
  private static final long FINDING_NANOS = SECONDS.toNanos(2);

  private static final long READING_NANOS = SECONDS.toNanos(30);

  @Override
  public void lend(Command.BorrowEdits wish, Consumer<Answer> answer) {
    calls.inquire(
        new Command.FindCopies(wish.board()),
        calls.deadlines().nanos() + FINDING_NANOS,
        found -> {
          List<Report.KeptCopy> rows = found instanceof Report.Copies it ? it.copies() : List.of();
          Iterator<String> names =
              rows.stream()
                  .filter(row -> row.seq() != null && row.seq() > wish.after())
                  .map(Report.KeptCopy::board)
                  .distinct()
                  .iterator();
          askNext(names, wish, answer);
        });
  }

  private void askNext(Iterator<String> names, Command.BorrowEdits wish, Consumer<Answer> answer) {
    if (!names.hasNext()) {
      answer.accept(new Answer.Edits(List.of()));
      return;
    }
    router.submit(
        new Command.BorrowEdits(names.next(), wish.origin(), wish.era(), wish.after(), wish.last()),
        calls.deadlines().nanos() + READING_NANOS,
        given -> {
          if (given instanceof Answer.Edits page && !page.events().isEmpty()) {
            answer.accept(page);
          } else {
            askNext(names, wish, answer);
          }
        });
  }
}
