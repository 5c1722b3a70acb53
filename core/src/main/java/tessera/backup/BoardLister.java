package tessera.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BackupRequest;

/** Reads a cluster's whole list of boards, page by page. */
final class BoardLister {
  /** The names that no new board may take, and those of them whose boards may yet return. */
  record Retired(List<String> names, List<String> writtenOff) {}

  private BoardLister() {}

  /** Lists every board that was founded before the call and not deleted before the answer. */
  static void gather(ClusterClient cluster, Consumer<Answer.Listing> done) {
    gather(cluster, new ArrayList<>(), false, done);
  }

  /** Lists the name of every board that was deleted before the call. */
  static void gatherRetired(ClusterClient cluster, Consumer<Retired> done) {
    gatherRetired(cluster, new Retired(new ArrayList<>(), new ArrayList<>()), done);
  }

  private static void gatherRetired(ClusterClient cluster, Retired found, Consumer<Retired> done) {
    List<String> names = found.names();
    cluster.ask(
        new BackupRequest.ListBoards(names.isEmpty() ? "" : names.get(names.size() - 1), true),
        answer -> {
          var page = BackupException.expect(Answer.Listing.class, answer, "the directory");
          names.addAll(page.retired());
          page.boards().forEach(board -> found.writtenOff().add(board.spec().name()));
          if (page.retired().size() < BackupRequestHandler.BOARDS_PER_PAGE) {
            done.accept(found);
          } else {
            gatherRetired(cluster, found, done);
          }
        });
  }

  private static void gather(
      ClusterClient cluster,
      List<Answer.Listing.Entry> boards,
      boolean wasRestoring,
      Consumer<Answer.Listing> done) {
    String after = boards.isEmpty() ? "" : boards.get(boards.size() - 1).spec().name();
    cluster.ask(
        new BackupRequest.ListBoards(after),
        answer -> {
          var page = BackupException.expect(Answer.Listing.class, answer, "the directory");
          boards.addAll(page.boards());
          boolean isRestoring = wasRestoring || page.isRestoring();
          if (page.boards().size() < BackupRequestHandler.BOARDS_PER_PAGE) {
            done.accept(
                new Answer.Listing(
                    boards, page.servers(), page.apps(), page.cluster(), isRestoring));
          } else {
            gather(cluster, boards, isRestoring, done);
          }
        });
  }
}
