package tessera.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.api.BoardHead;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Report;

/**
 * Where the boards are, for one request that starts at the present. Nothing could later tell which
 * edits of a silent board came before the first cursor, so the request has to hear from each board.
 */
final class Presents {
  private static final int MAX_ASKED = 256;
  private static final long ASK_NANOS = MILLISECONDS.toNanos(1_500);

  private final FeedReads reads;
  private final Map<String, BoardHead> known = new HashMap<>();
  private final Set<String> asked = new HashSet<>();

  Presents(FeedReads reads) {
    this.reads = reads;
  }

  /** Takes the heads of a fresh survey, and returns whether each of its boards has been heard. */
  boolean areCompleteWith(CatalogAnswer.Heads heads) {
    for (CatalogAnswer.Heads.Entry entry : heads.entries()) {
      if (entry.head().isOfSequencer() || entry.head().isWrittenOff()) {
        known.put(entry.board(), entry.head());
      }
    }
    return heads.entries().stream().allMatch(it -> known.containsKey(it.board()));
  }

  /** Asks the other boards themselves, since every survey of a large fleet may miss some. */
  void askTheRest(CatalogAnswer.FeedHeads found) {
    List<CatalogAnswer.Heads.Entry> entries = found.heads().entries();
    for (int i = 0; i < entries.size() && asked.size() < MAX_ASKED; i++) {
      String board = entries.get(i).board();
      if (!known.containsKey(board) && asked.add(board)) {
        ask(board, found.routes().relayOf(i));
      }
    }
  }

  private void ask(String board, List<Report.Site> relay) {
    reads.read(
        new CatalogRequest.ReadEnd(board),
        relay,
        false,
        reads.clock().nanos() + ASK_NANOS,
        given -> {
          asked.remove(board);
          if (given instanceof CatalogAnswer.Run end) {
            known.put(
                board,
                new BoardHead(BoardHead.Trust.CURRENT, end.lastSeq(), 0, end.era(), 0, false));
          }
        });
  }

  BoardHead of(CatalogAnswer.Heads.Entry entry) {
    return known.getOrDefault(entry.board(), entry.head());
  }
}
