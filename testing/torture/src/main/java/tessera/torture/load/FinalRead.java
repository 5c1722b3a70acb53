package tessera.torture.load;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tessera.torture.record.Json;

/** The final phase: edits each board, reads it through every server, and fetches its history. */
final class FinalRead {
  private static final long RETRY_MS = 200;
  private static final int PAGE = 500;

  private final Clients clients;
  private final Readers readers;
  private final Planner planner;
  private final Set<String> awaited = new TreeSet<>();

  FinalRead(Clients clients, Readers readers, Planner planner) {
    this.clients = clients;
    this.readers = readers;
    this.planner = planner;
  }

  void start() {
    clients.boards.forEach(this::edit);
  }

  List<String> awaited() {
    return List.copyOf(awaited);
  }

  private void edit(Board board) {
    String task = "a last edit of " + board.id;
    awaited.add(task);
    planner.submit(
        Map.of(board, Operations.harmless(board)),
        answer -> {
          if (answer.is("confirmed")) {
            awaited.remove(task);
            clients.servers.forEach(server -> read(server, board));
            page(board, 0, Json.number(answer.answer().path("seqs"), board.id));
          } else {
            clients.loop.after(RETRY_MS, () -> edit(board));
          }
        });
  }

  private void read(String server, Board board) {
    String task = "a last read of %s through %s".formatted(board.id, server);
    awaited.add(task);
    readers.read(
        server,
        board,
        Json.ABSENT,
        answer -> {
          if (answer.is("ok")) {
            awaited.remove(task);
          } else {
            clients.loop.after(RETRY_MS, () -> read(server, board));
          }
        });
  }

  private void page(Board board, long after, long last) {
    if (after >= last) {
      return;
    }
    String task = "the history of %s after %d".formatted(board.id, after);
    awaited.add(task);
    readers.history(
        clients.any(clients.servers),
        board,
        after,
        PAGE,
        answer -> {
          // The checker fails a 410. The pages after it show how much is lost.
          long covered = answer.http() == 410 ? PAGE : answer.answer().path("events").size();
          if (covered > 0) {
            awaited.remove(task);
            page(board, after + covered, last);
          } else {
            clients.loop.after(RETRY_MS, () -> page(board, after, last));
          }
        });
  }
}
