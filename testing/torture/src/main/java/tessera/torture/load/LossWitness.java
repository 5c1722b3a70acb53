package tessera.torture.load;

import java.util.function.Predicate;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Time;
import tools.jackson.databind.JsonNode;

/** A client that sees edits which are about to be lost, and later goes on from its old numbers. */
public final class LossWitness {
  private static final long PATIENCE = 60 * Time.SECOND;
  private static final int RESEND_MS = 100;

  private final AdditionsClient client;
  private final String board;
  private final JsonNode before;
  private final String cursor;

  /** Reads the board, and then follows its feed until that has shown as much. */
  public LossWitness(AdditionsClient client, String board) throws InterruptedException {
    this.client = client;
    this.board = board;
    before = ask("GET", "/v1/boards/" + board, Json.object(), any -> true).answer();
    var start = Json.object().put("boards", board).put("start", "now");
    var page =
        ask(
            "POST",
            "/v1/changes",
            start,
            it -> Json.number(it.path("events").path(0), "seq") >= Json.number(before, "seq"));
    cursor = Json.text(page.answer(), "cursor");
  }

  public void goOn() throws InterruptedException {
    long seq = Json.number(before, "seq");
    String path = "/v1/boards/" + board;
    String era = "&era=" + Json.text(before, "era");
    get(Ask.LOST_READ, path + "?atLeast=" + seq + era);
    get(Ask.LOST_PAST, path + "?seq=" + seq);
    get(Ask.LOST_HISTORY, path + "/history?after=" + seq + era);
    var edit = client.newEdit().put("ifSeq", seq);
    var op = edit.putObject("boards").putArray(board).addObject();
    op.put("op", "test").put("path", "/name").put("value", board);
    record(Ask.LOST_IF_SEQ, ask("POST", "/v1/edits", edit, any -> true));
    var next = Json.object().put("boards", board).put("cursor", cursor);
    record(
        Ask.LOST_CHANGES,
        ask("POST", "/v1/changes", next, it -> !it.has("events") || !it.path("events").isEmpty()));
  }

  private void get(Ask kind, String path) throws InterruptedException {
    record(kind, ask("GET", path, Json.object(), any -> true));
  }

  private void record(Ask kind, Exchange answer) {
    client.record(kind, board, Json.object().set("before", before), answer);
  }

  private Exchange ask(String method, String path, JsonNode body, Predicate<JsonNode> isWanted)
      throws InterruptedException {
    long deadline = client.now() + PATIENCE;
    while (true) {
      var exchange = client.send(method, path, body);
      if (!exchange.undecided() && isWanted.test(exchange.answer())) {
        return exchange;
      }
      if (exchange.sent() > deadline) {
        client.reportStuck("%s %s, last with %s,".formatted(method, path, exchange));
        return exchange;
      }
      Thread.sleep(RESEND_MS);
    }
  }
}
