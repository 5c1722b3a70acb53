package tessera.torture.load;

import java.util.List;
import java.util.function.Consumer;
import tessera.torture.record.Entry;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;

/** Sends reads, multi-board reads and history requests, and records the answers. */
final class Readers {
  private final Clients clients;
  private final User user;

  Readers(Clients clients) {
    this.clients = clients;
    user = new User(clients, "reader", clients.target::reader);
  }

  /** One read of any kind that concerns a single board. */
  void readSomething() {
    var board = clients.anyBoard();
    int roll = clients.random.nextInt(100);
    if (roll < 60) {
      read(board, Json.ABSENT, () -> {});
    } else if (roll < 90) {
      read(board, Math.max(0, board.seq - clients.random.nextLong(3) * 20), () -> {});
    } else {
      long after =
          clients.chance(0.5)
              ? clients.random.nextLong(board.seq + 1)
              : Math.max(0, board.seq - 10);
      user.anyServer()
          .filter(clients::hasRoom)
          .ifPresent(
              server -> {
                history(server, board, after, clients.random.nextInt(1, 40), page -> {});
                if (roll >= 97) {
                  readEndOfHistory(server, board);
                }
              });
    }
  }

  /**
   * Asks a server for the history after the latest state that it has. Only there can a replica that
   * is cut off take its own end for the history's.
   */
  private void readEndOfHistory(String server, Board board) {
    read(
        server,
        board,
        0,
        read -> {
          if (read.is("ok") && clients.hasRoom(server)) {
            history(server, board, Json.number(read.answer(), "seq"), 1, page -> {});
          }
        });
  }

  void read(Board board, long atLeast, Runnable then) {
    user.anyServer().ifPresent(server -> read(server, board, atLeast, read -> then.run()));
  }

  void read(String server, Board board, long atLeast, Consumer<Exchange> reply) {
    user.read(
        server,
        board.id,
        atLeast,
        read -> {
          clients.record(board, new Entry.Read(atLeast, read));
          board.learn(read.answer());
          reply.accept(read);
        });
  }

  /** Tries to observe half a move, by reading one board, then the other, and both at once. */
  void readDuringMove(List<Board> boards) {
    int first = clients.random.nextInt(boards.size());
    var second = boards.get((first + 1) % boards.size());
    read(
        boards.get(first),
        clients.chance(0.5) ? 0 : Json.ABSENT,
        () -> read(second, Json.ABSENT, () -> {}));
    if (clients.chance(0.3)) {
      user.anyServer().filter(clients::hasRoom).ifPresent(server -> cut(server, boards));
    }
  }

  private void cut(String server, List<Board> boards) {
    var ids = boards.stream().map(board -> board.id).toList();
    String body = Json.object().set("boards", Json.array(ids)).toString();
    clients.request(
        server,
        user.token.get(),
        "POST",
        "/v1/reads",
        body,
        cut -> {
          if (boards.stream().noneMatch(board -> board.dropped)) {
            boards.forEach(board -> clients.record(board, new Entry.Cut(ids, cut)));
          }
        });
  }

  void history(String server, Board board, long after, int limit, Consumer<Exchange> reply) {
    clients.request(
        server,
        user.token.get(),
        "GET",
        "/v1/boards/%s/history?after=%d&limit=%d".formatted(board.id, after, limit),
        "",
        page -> {
          clients.record(board, new Entry.History(after, limit, page));
          reply.accept(page);
        });
  }
}
