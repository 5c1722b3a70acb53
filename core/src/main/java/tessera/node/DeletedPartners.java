package tessera.node;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.board.machine.BoardRefusals;
import tessera.discovery.BoardResolver;

/**
 * Finds out that a multi-board edit names a deleted board. Such an edit may be called invalid only
 * if none of its other boards has held anything for it. If one has, the edit is aborted, and this
 * class remembers the deleted board so that it is asked first when the client tries again.
 */
final class DeletedPartners {
  private static final int MAX_SUSPECTS = 256;

  private final BoardResolver resolver;
  private final Set<String> suspects = new LinkedHashSet<>();

  DeletedPartners(BoardResolver resolver) {
    this.resolver = resolver;
  }

  /** Takes note of an outcome, and returns whether a deletion has ended it before any hold. */
  boolean noteIn(Answer.Rejected outcome) {
    if (outcome.equals(BoardRefusals.abortedByDeletionAfterHolds(outcome.board()))
        && suspects.add(outcome.board())
        && suspects.size() > MAX_SUSPECTS) {
      suspects.remove(suspects.iterator().next());
    }
    return BoardRefusals.isAbortedByDeletion(outcome);
  }

  @Nullable String suspectAmong(List<Request.Part> parts) {
    return suspects.isEmpty()
        ? null
        : parts.stream().map(Request.Part::board).filter(suspects::contains).findAny().orElse(null);
  }

  /** Replies that the board is deleted if it is sure of that, and otherwise runs the action. */
  void check(String board, long deadlineNanos, Consumer<Reply> reply, Runnable otherwise) {
    resolver.submit(
        board,
        new CatalogRequest.ReadMarks(board),
        deadlineNanos,
        found -> {
          if (found.answer() instanceof CatalogAnswer.Marks now && now.marks().isDeleted()) {
            reply.accept(new Reply(Answer.Invalid.deleted(board), null));
          } else {
            suspects.remove(board);
            otherwise.run();
          }
        });
  }
}
