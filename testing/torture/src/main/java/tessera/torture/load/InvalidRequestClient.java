package tessera.torture.load;

import java.util.List;
import tessera.torture.record.Entry;
import tessera.torture.record.Json;

/**
 * Sends requests that must be refused. If one were applied, the checker would find an edit that no
 * client sent.
 */
final class InvalidRequestClient {
  private record Request(
      String what, int expected, String token, String method, String path, String body) {}

  private final Clients clients;
  private int count;

  InvalidRequestClient(Clients clients) {
    this.clients = clients;
  }

  void probe() {
    var board = clients.anyBoard();
    String path = "/v1/boards/" + board.id;
    String reader = clients.target.reader();
    String writer = clients.target.planners().values().iterator().next();
    String forged =
        reader.substring(0, reader.lastIndexOf('.')) + writer.substring(writer.lastIndexOf('.'));
    var edit = Json.object().put("client", "intruder").put("n", ++count);
    edit.putObject("boards").set(board.id, Operations.harmless(board));
    String valid = edit.toString();
    String oversize = edit.put("padding", "x".repeat(300 * 1024)).toString();
    var requests =
        List.of(
            new Request("a read without a token", 401, "", "GET", path, ""),
            new Request("an edit with a forged token", 401, forged, "POST", "/v1/edits", valid),
            new Request("a reader's edit", 403, reader, "POST", "/v1/edits", valid),
            new Request(
                "a planner's new board", 403, writer, "PUT", path + "x", board.settings.toString()),
            new Request("a planner's look inside", 403, writer, "GET", "/v1/replicas", ""),
            new Request("a read of no board", 404, reader, "GET", path + "x", ""),
            new Request("half an edit", 400, writer, "POST", "/v1/edits", valid.substring(0, 40)),
            new Request("an edit of 300 KiB", 413, writer, "POST", "/v1/edits", oversize));
    var request = requests.get(count % requests.size());
    clients.request(
        clients.any(clients.servers),
        request.token,
        request.method,
        request.path,
        request.body,
        answer -> clients.recorder.write(new Entry.Probe(request.what, request.expected, answer)));
  }
}
