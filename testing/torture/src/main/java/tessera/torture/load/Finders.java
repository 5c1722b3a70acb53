package tessera.torture.load;

import static tessera.torture.load.AdditionsClient.PREFIX;

import java.io.IOException;
import java.util.List;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/** One user moves a ship among berth plans, while others search for it and list the boards. */
public final class Finders {
  private static final List<String> QUAYS =
      List.of(PREFIX + "quay-a", PREFIX + "quay-b", PREFIX + "quay-c");
  private static final JsonNode SETTINGS =
      Json.parse(
          """
          {"app": "berth-plan", "replicas": 3, "init": {"berths": ["B1"], "cranes": []}}""");
  private static final JsonNode BOOK =
      Json.parse(
          """
          [{"op": "book",
            "call": {"id": "ship", "vessel": "Aurora", "berth": "B1", "start": 1, "end": 2}}]""");
  private static final JsonNode CANCEL = Json.parse("[{\"op\": \"cancel\", \"id\": \"ship\"}]");

  private static final int MOVE_REST_MS = 1_500;
  private static final int FIND_REST_MS = 100;

  private final AdditionsClient client;
  private String quay = QUAYS.get(0);

  public Finders(AdditionsClient client) {
    this.client = client;
  }

  public void start() throws IOException, InterruptedException {
    for (String board : QUAYS) {
      client.insist(Ask.MAKE, board, "PUT", "/v1/boards/" + board, SETTINGS);
    }
    var booking = client.newEdit();
    booking.putObject("boards").set(quay, BOOK);
    client.edit(quay, booking);
    client.start(MOVE_REST_MS, this::move);
    var search = Json.object().put("vessel", "aur");
    var listing = Json.object().put("match", PREFIX + "*").put("deleted", true);
    for (int i = 0; i < 2; i++) {
      client.start(FIND_REST_MS, () -> client.get(Ask.SEARCH, "", "/v1/search", search));
      client.start(FIND_REST_MS, () -> client.get(Ask.LIST, "", "/v1/boards", listing));
    }
  }

  private void move() throws IOException, InterruptedException {
    String next = client.any(QUAYS.stream().filter(other -> !other.equals(quay)).toList());
    var move = client.newEdit();
    move.putObject("boards").set(quay, CANCEL).set(next, BOOK);
    if (client.edit("", move).is("confirmed")) {
      quay = next;
    }
  }
}
