package tessera.sim.check;

import static java.util.Objects.requireNonNull;
import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.EraId;
import tessera.api.FeedCursor;
import tessera.api.FeedEvent;
import tessera.api.Request;
import tessera.app.StateHash;

/**
 * Compares each page of the feed with the reference. Its events must lead from the request's cursor
 * to the page's, without a gap or a repeat that no event announces, and must be what the boards
 * did. An empty page must have passed every edit that was confirmed before its request.
 */
final class TrueFeeds implements Observer {
  private static final String PROMISE = "a feed misses and repeats nothing";

  private final ReferenceHistory reference;
  private final Map<String, Long> confirmedSeqs = new HashMap<>();
  private final Map<Integer, Map<String, Long>> confirmedWhenSent = new HashMap<>();
  private final Set<String> mayBePurged = new HashSet<>();

  TrueFeeds(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof CatalogRequest.Changes) {
      confirmedWhenSent.put(call.id(), new HashMap<>(confirmedSeqs));
    } else if (call.request() instanceof Command.Delete purge) {
      mayBePurged.add(purge.board());
    }
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    Map<String, Long> due = confirmedWhenSent.remove(call.id());
    if (answer instanceof Answer.Confirmed confirmed) {
      confirmed.seqs().forEach((board, seq) -> confirmedSeqs.merge(board, seq, Math::max));
    } else if (answer instanceof Answer.Created
        && call.request() instanceof Request.CreateBoard made) {
      confirmedSeqs.putIfAbsent(made.board(), 0L);
    } else if (answer instanceof CatalogAnswer.Page page
        && call.request() instanceof CatalogRequest.Changes request) {
      Map<String, Long> seqs = seqsIn(request.cursor(), request.selection());
      page.events().forEach(event -> follow(call, request.selection(), event, seqs));
      Map<String, Long> claimed = seqsIn(page.cursor(), BoardSelection.ALL);
      claimed.keySet().removeIf(board -> !request.selection().includes(board));
      require(
          seqs.equals(claimed),
          PROMISE,
          "%s led to %s, but its cursor says %s",
          call,
          seqs,
          claimed);
      if (page.events().isEmpty()) {
        checkEnd(call, request.selection(), page, requireNonNull(due), seqs);
      }
    }
  }

  private static Map<String, Long> seqsIn(@Nullable FeedCursor cursor, BoardSelection selection) {
    var seqs = new TreeMap<String, Long>();
    if (cursor != null) {
      cursor.places().entrySet().stream()
          .filter(it -> it.getValue().hasBegun() && selection.includes(it.getKey()))
          .forEach(it -> seqs.put(it.getKey(), it.getValue().seq()));
    }
    return seqs;
  }

  private void follow(
      Call call, BoardSelection selection, FeedEvent event, Map<String, Long> seqs) {
    String board = event.board();
    Long last = seqs.get(board);
    require(selection.includes(board), PROMISE, "%s was told of %s", call, board);
    if (event instanceof FeedEvent.Edit applied) {
      long seq = applied.edit().seq();
      require(
          last != null && seq == last + 1,
          PROMISE,
          "%s got %s %d after %s",
          call,
          board,
          seq,
          last);
      checkHash(call, board, seq, applied.edit().hash());
      seqs.put(board, seq);
    } else if (event instanceof FeedEvent.State given) {
      boolean isJustified =
          switch (given.reason()) {
            case CREATED, START -> last == null;
            case GONE -> last == null || last < given.state().seq();
            case JUMP ->
                last != null
                    && (reference.hasHadLoss(board) || !given.state().era().equals(EraId.FIRST));
          };
      require(isJustified, PROMISE, "%s got %s of %s after %s", call, given.reason(), board, last);
      checkHash(call, board, given.state().seq(), given.state().hash());
      seqs.put(board, given.state().seq());
    } else if (((FeedEvent.Fate) event).type() == FeedEvent.Fate.Type.PURGED) {
      require(last != null && mayBePurged.contains(board), PROMISE, "%s got %s", call, event);
      seqs.remove(board);
    }
  }

  private void checkHash(Call call, String board, long seq, StateHash shown) {
    StateHash hash = reference.hash(board, reference.appliedStateSeq(board, seq));
    require(
        hash == null || hash.equals(shown) || reference.isTampered(shown),
        PROMISE,
        "%s was shown hash %s for %s at %d",
        call,
        shown,
        board,
        seq);
  }

  private void checkEnd(
      Call call,
      BoardSelection selection,
      CatalogAnswer.Page page,
      Map<String, Long> due,
      Map<String, Long> seqs) {
    due.forEach(
        (board, seq) ->
            require(
                !selection.includes(board)
                    || page.unavailable().contains(board)
                    || mayBePurged.contains(board)
                    || reference.hasHadLoss(board)
                    || seqs.getOrDefault(board, -1L) >= seq,
                "an empty page means that there is nothing new",
                "%s ended at %s, but %s had confirmed seq %d",
                call,
                seqs,
                board,
                seq));
  }
}
