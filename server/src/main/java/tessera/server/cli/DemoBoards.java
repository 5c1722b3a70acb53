package tessera.server.cli;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** Three container terminals, with a week of calls each. The ships are invented. */
final class DemoBoards {
  private record Terminal(String id, String port, int replicas, int berths) {}

  private static final List<Terminal> TERMINALS =
      List.of(
          new Terminal("north", "rotterdam", 5, 4),
          new Terminal("south", "rotterdam", 3, 3),
          new Terminal("estuary", "antwerp", 3, 5));

  private static final List<String> LINES =
      List.of("Nordic", "Atlantic", "Baltic", "Pacific", "Iberian", "Hanse", "Coral", "Polar");
  private static final List<String> SHIPS =
      List.of(
          "Aurora", "Meridian", "Petrel", "Trader", "Horizon", "Tern", "Spirit", "Dawn", "Star");
  private static final List<String> NOTES =
      List.of("", "", "", "", "Reefers first", "Two tugs", "Bunkers alongside", "Needs high water");
  private static final int CRANES_PER_BERTH = 3;
  private static final long HOUR_SECONDS = Duration.ofHours(1).toSeconds();

  private DemoBoards() {}

  static List<String> ids() {
    return TERMINALS.stream().map(Terminal::id).toList();
  }

  /** Leaves alone a board that an earlier run has filled. */
  static void create(AdminClient client) throws InterruptedException {
    for (Terminal terminal : TERMINALS) {
      String path = "/v1/boards/" + terminal.id();
      client.send("PUT", path, json(settings(terminal)));
      if (client.send("GET", path, "").body().path("seq").asLong() == 0) {
        var boards = Map.of(terminal.id(), bookings(terminal));
        String edit = json(Map.of("client", UUID.randomUUID(), "n", 1, "boards", boards));
        client.send("POST", "/v1/edits", edit);
      }
    }
  }

  private static Map<String, Object> settings(Terminal terminal) {
    var init =
        Map.of(
            "berths", names("B", 0, terminal.berths()),
            "cranes", names("C", 0, terminal.berths() * CRANES_PER_BERTH));
    return Map.of(
        "app",
        "berth-plan",
        "replicas",
        terminal.replicas(),
        "affinity",
        terminal.port(),
        "init",
        init);
  }

  /** Each berth has its own cranes and one call after another, so nothing overlaps. */
  private static List<Object> bookings(Terminal terminal) {
    var random = new Random(terminal.id().hashCode());
    long from = Instant.now().truncatedTo(ChronoUnit.HOURS).getEpochSecond() - 12 * HOUR_SECONDS;
    long until = from + Duration.ofDays(7).toSeconds();
    List<Object> bookings = new ArrayList<>();
    for (int berth = 0; berth < terminal.berths(); berth++) {
      long start = from + random.nextInt(8) * HOUR_SECONDS;
      while (start < until) {
        int cranes = 1 + random.nextInt(CRANES_PER_BERTH);
        long end = start + (4 + 6 * cranes + random.nextInt(10)) * HOUR_SECONDS;
        int number = bookings.size();
        int fleet = number + terminal.berths();
        String vessel = LINES.get(fleet % LINES.size()) + " " + SHIPS.get(fleet % SHIPS.size());
        var call =
            Map.of(
                "id",
                "c" + (number + 1),
                "vessel",
                vessel,
                "berth",
                "B" + (berth + 1),
                "cranes",
                names("C", berth * CRANES_PER_BERTH, cranes),
                "start",
                start,
                "end",
                end,
                "note",
                NOTES.get(random.nextInt(NOTES.size())));
        bookings.add(Map.of("op", "book", "call", call));
        start = end + (2 + random.nextInt(12)) * HOUR_SECONDS;
      }
    }
    return bookings;
  }

  private static List<String> names(String prefix, int skipped, int count) {
    return IntStream.rangeClosed(skipped + 1, skipped + count).mapToObj(i -> prefix + i).toList();
  }

  private static String json(Object value) {
    return JsonMapper.shared().writeValueAsString(value);
  }
}
