package tessera.bench.readers;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import tessera.client.BoardFilter;
import tessera.client.BoardPage;
import tessera.client.Matches;
import tessera.client.PastState;
import tessera.client.Session;

/** One reader's questions. Each method asks one, times it, and checks the answer. */
record Questions(Session session, Finding finding) {
  /** Returns the boards that have had edits, with the most edited first. */
  static List<BoardPage.Board> busiestFirst(Session session, String glob) {
    var boards = new ArrayList<BoardPage.Board>();
    for (String after = ""; after != null; ) {
      BoardPage page = session.boards(BoardFilter.matching(glob).after(after)).join();
      page.boards().stream().filter(it -> it.seq() > 0).forEach(boards::add);
      after = page.next().orElse(null);
    }
    if (boards.isEmpty()) {
      throw new IllegalStateException("no board with an edit matches " + glob);
    }
    boards.sort(Comparator.comparingLong(BoardPage.Board::seq).reversed());
    return boards;
  }

  /** Most boards of a short run have little to replay, so half the reads are of the busiest. */
  void pastOfAny(List<BoardPage.Board> busiestFirst) {
    var random = ThreadLocalRandom.current();
    int among = random.nextBoolean() ? busiestFirst.size() : 1 + busiestFirst.size() / 100;
    BoardPage.Board board = busiestFirst.get(random.nextInt(among));
    past(board.board(), 1 + random.nextLong(board.seq()));
  }

  void past(String board, long seq) {
    PastState past = timed(() -> session.readAt(board, seq));
    String recorded = session.history(board, seq - 1, 1).join().get(0).hash();
    finding.require(
        past.seq() == seq && past.hash().equals(recorded),
        board + ": the state at " + seq + " is not that of its edit");
  }

  void pageAfterAny(String glob, List<BoardPage.Board> boards) {
    String after = boards.get(ThreadLocalRandom.current().nextInt(boards.size())).board();
    BoardPage page = timed(() -> session.boards(BoardFilter.matching(glob).after(after)));
    String end = page.next().orElse("" + Character.MAX_VALUE);
    long known =
        boards.stream()
            .filter(it -> it.board().compareTo(after) > 0 && it.board().compareTo(end) <= 0)
            .count();
    finding.require(
        page.boards().size() + page.unavailable().size() >= known,
        "the page after " + after + " lacks boards");
  }

  void searchFor(OwnBoard own) {
    // Equal searches would share one scan.
    String prefix =
        own.name.substring(0, own.name.length() - ThreadLocalRandom.current().nextInt(6));
    Matches found = timed(() -> session.search(prefix, "*"));
    finding.require(
        found.matches().stream().map(Matches.Match::board).toList().equals(List.of(own.name))
            || found.unavailable().contains(own.name)
            || !found.isSettled(),
        "a search for one call has found " + found.matches().size());
  }

  void searchEverywhere(String glob) {
    Matches found = timed(() -> session.search("Aurora", glob));
    finding.require(
        !found.matches().isEmpty()
            && found.matches().stream().allMatch(it -> it.call().contains("\"Aurora\"")),
        "a search has found no Aurora, or another vessel");
  }

  private <T> T timed(Supplier<CompletableFuture<T>> question) {
    long startNanos = System.nanoTime();
    T answer = question.get().join();
    finding.onAnswer(System.nanoTime() - startNanos);
    return answer;
  }
}
