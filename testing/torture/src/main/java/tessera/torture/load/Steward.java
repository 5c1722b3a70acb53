package tessera.torture.load;

import static tessera.torture.load.AdditionsClient.PREFIX;

import java.io.IOException;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * A user who labels, deletes, undeletes, reverts and at last purges one board after another. Nobody
 * else changes them, so every answer can be foretold.
 */
public final class Steward {
  private static final int TURNS_PER_BOARD = 150;

  private final AdditionsClient client;
  private final String name;
  private int turns;
  private String board = "";

  public Steward(AdditionsClient client, String name) {
    this.client = client;
    this.name = name;
  }

  public void takeTurn() throws IOException, InterruptedException {
    if (turns++ % TURNS_PER_BOARD == 0) {
      if (!board.isEmpty()) {
        client.forget(board);
        client.insist(Ask.PURGE, board, "DELETE", path() + "?purge=true", Json.object());
      }
      board = PREFIX + name + "-" + turns;
      client.makeLedger(board, 3);
    }
    switch (client.random.nextInt(7)) {
      case 0 -> client.insist(Ask.DELETE, board, "DELETE", path(), Json.object());
      case 1, 2 -> client.insist(Ask.UNDELETE, board, "POST", path() + "/undelete", Json.object());
      case 3, 4 -> label();
      case 5 -> editAndRevert();
      default -> {
        long ifSeq = Math.max(0, client.confirmedSeq(board) - client.random.nextInt(2));
        client.edit(board, client.newEntry(board).put("ifSeq", ifSeq));
      }
    }
    client.get(Ask.READ, board, path(), Json.object());
  }

  private void label() throws IOException, InterruptedException {
    var labels = Json.object().put("k" + client.random.nextInt(3), "turn " + turns);
    labels.putNull("k" + client.random.nextInt(6));
    client.insist(Ask.LABEL, board, "PATCH", path() + "/labels", labels);
  }

  /** The edit makes sure that the revert's diff is not empty. The revert is then sent again. */
  private void editAndRevert() throws IOException, InterruptedException {
    if (client.edit(board, client.newEntry(board)).is("confirmed")) {
      long seq = client.confirmedSeq(board);
      ObjectNode revert = client.newEdit().put("ifSeq", seq);
      revert.put("toSeq", client.random.nextLong(seq));
      client.insist(Ask.REVERT, board, "POST", path() + "/revert", revert);
      client.edit(board, client.newEntry(board));
      client.insist(Ask.REVERT, board, "POST", path() + "/revert", revert);
    }
  }

  private String path() {
    return "/v1/boards/" + board;
  }
}
