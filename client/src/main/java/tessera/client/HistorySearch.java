package tessera.client;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches a board's history for the outcome of an edit that is too old to resend.
 *
 * <p>An expired edit can no longer be applied, so the history is conclusive. However, the end of a
 * page need not be the end of the history, because a partitioned replica serves only what it has. A
 * default read therefore first establishes how far the search must go. Like the edit itself, the
 * search never times out. Edits that are no longer kept leave it in doubt, since no clock proves
 * that they are older than this one.
 */
final class HistorySearch {
  private static final int PAGE_EVENTS = 1_000;

  private final EditQueue edits;
  private final Queries queries;
  private final String subject;
  private final List<Long> numbers;
  private final @Nullable SeenEra[] eras;
  private final Map<String, Long> seqs = new LinkedHashMap<>();
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();

  /** How many boards have been searched. A loss can leave an edit on only some of them. */
  private int searched;

  /** Whether {@code seq} has jumped. The edit may then be among those whose loss was accepted. */
  private boolean isPastGap;

  private long foundN;
  private long clearSeq;
  private boolean isPastOpenEdit;

  HistorySearch(EditQueue edits, String subject, List<Long> numbers, @Nullable SeenEra[] eras) {
    this.edits = edits;
    this.queries = edits.queries.untilClosed();
    this.subject = subject;
    this.numbers = numbers;
    this.eras = eras;
  }

  /** Looks on each board in turn, after the seq given for it. */
  CompletableFuture<Outcome> outcome(List<String> boards, long[] seqsBefore) {
    searchNextBoard(boards, seqsBefore);
    return outcome;
  }

  /**
   * After a search of one board, returns the seq up to which it met none of the session's other
   * open edits. Otherwise each edit of a pipeline would read the same history again.
   */
  long clearSeq() {
    return clearSeq;
  }

  /** Whether the search has met another open edit of the session, which may have followed this. */
  boolean isPastOpenEdit() {
    return isPastOpenEdit;
  }

  private void searchNextBoard(List<String> boards, long[] seqsBefore) {
    int next = searched++;
    isPastGap = false;
    if (seqs.size() == boards.size()) {
      outcome.complete(new Outcome.Confirmed(foundN, Collections.unmodifiableMap(seqs)));
    } else if (next == boards.size()) {
      outcome.complete(
          seqs.isEmpty()
              ? new Outcome.Failed("expired", "the board's history shows that it was not applied")
              : new Outcome.Unknown("it expired, and history shows it only on " + seqs.keySet()));
    } else {
      String board = boards.get(next);
      await(
          queries
              .read(board)
              .thenApply(Event.Snapshot::seq)
              .exceptionallyCompose(HistorySearch::endless),
          nowSeq -> {
            if (nowSeq < seqsBefore[next]) {
              outcome.complete(
                  new Outcome.Unknown("it expired, and " + board + " was deleted since"));
            } else {
              // In another era the edit may lie before the start.
              SeenEra present = edits.seen.markOf(board).era();
              isPastGap =
                  nowSeq == Long.MAX_VALUE
                      || (eras[next] != null
                          && present != null
                          && !present.id.equals(eras[next].id));
              search(board, seqsBefore[next], nowSeq, () -> searchNextBoard(boards, seqsBefore));
            }
          });
    }
  }

  /** A deleted board tells neither its seq nor its era, but its history may still show the edit. */
  private static CompletableFuture<Long> endless(Throwable failure) {
    return failure.getCause() instanceof TesseraException no
            && no.reason().equals(Queries.NO_SUCH_BOARD)
        ? CompletableFuture.completedFuture(Long.MAX_VALUE)
        : CompletableFuture.failedFuture(failure);
  }

  private void search(String board, long afterSeq, long throughSeq, Runnable onSearched) {
    if (afterSeq >= throughSeq && isPastGap) {
      outcome.complete(new Outcome.Unknown("it expired, and " + board + " has lost edits since"));
      return;
    }
    if (afterSeq >= throughSeq) {
      onSearched.run();
      return;
    }
    await(
        queries
            .history(board, afterSeq, PAGE_EVENTS)
            .exceptionallyCompose(failure -> oldestPage(board, afterSeq, failure)),
        page -> {
          if (page.isEmpty()) {
            outcome.complete(new Outcome.Unknown("it expired, and history ends too soon to tell"));
            return;
          }
          isPastGap |= page.get(0).seq() != afterSeq + 1;
          for (Event.Applied edit : page) {
            // Another subject may use the same client and number.
            boolean isOwn = edit.client().equals(edits.client) && edit.subject().equals(subject);
            isPastOpenEdit |=
                isOwn && !numbers.contains(edit.n()) && edits.numbering.isOpen(board, edit.n());
            if (!isPastOpenEdit && !isPastGap) {
              clearSeq = edit.seq();
            }
            if (isOwn && numbers.contains(edit.n())) {
              foundN = edit.n();
              seqs.put(board, edit.seq());
              onSearched.run();
              return;
            }
          }
          search(board, page.get(page.size() - 1).seq(), throughSeq, onSearched);
        });
  }

  /**
   * If the edits after this seq have failed because they are gone, reads the oldest that are kept.
   */
  private CompletableFuture<List<Event.Applied>> oldestPage(
      String board, long afterSeq, Throwable failure) {
    if (!(failure.getCause() instanceof TesseraException no && no.reason().equals("gone"))) {
      return CompletableFuture.failedFuture(failure);
    }
    return queries
        .retention(board)
        .thenCompose(
            kept ->
                kept.oldestSeq() - 1 > afterSeq
                    ? queries.history(board, kept.oldestSeq() - 1, PAGE_EVENTS)
                    : CompletableFuture.failedFuture(failure));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Its failure becomes the outcome.
  private <T> void await(CompletableFuture<T> step, Consumer<T> then) {
    step.thenAccept(then)
        .exceptionally(
            failure -> {
              outcome.complete(
                  new Outcome.Unknown("it expired, and history can't tell: " + failure.getCause()));
              return null;
            });
  }
}
