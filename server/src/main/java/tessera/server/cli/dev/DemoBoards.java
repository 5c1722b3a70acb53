package tessera.server.cli.dev;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import tessera.server.cli.AdminClient;
import tools.jackson.databind.json.JsonMapper;

/**
 * Creates the demo boards: container terminals with two weeks of port calls each. The terminals and
 * the ships are invented.
 */
final class DemoBoards {
  private record Terminal(String port, String timeZone, String name, int replicas, int berths) {
    String id() {
      return port + "-" + name;
    }
  }

  private static final List<Terminal> TERMINALS =
      List.of(
          new Terminal("rotterdam", "Europe/Amsterdam", "north", 5, 6),
          new Terminal("rotterdam", "Europe/Amsterdam", "south", 3, 5),
          new Terminal("antwerp", "Europe/Brussels", "estuary", 3, 5),
          new Terminal("antwerp", "Europe/Brussels", "canal-dock", 3, 3),
          new Terminal("hamburg", "Europe/Berlin", "river-quay", 5, 4),
          new Terminal("valencia", "Europe/Madrid", "east-mole", 3, 4));

  private static final List<String> LINES =
      List.of("Nordic", "Atlantic", "Baltic", "Pacific", "Iberian", "Hanse", "Coral", "Polar");
  private static final List<String> SHIPS =
      List.of(
          "Aurora",
          "Meridian",
          "Petrel",
          "Trader",
          "Horizon",
          "Tern",
          "Spirit",
          "Dawn",
          "Star",
          "Voyager",
          "Fulmar",
          "Crest",
          "Pioneer",
          "Osprey",
          "Harmony",
          "Venture",
          "Skua",
          "Pearl",
          "Carrier",
          "Breeze",
          "Endeavour",
          "Gannet",
          "Bridge",
          "Grace",
          "Sirius");
  private static final List<String> NOTES =
      List.of(
          "Reefers first",
          "Two tugs",
          "Bunkers alongside",
          "Needs high water",
          "Crew change",
          "Out-of-gauge cargo on deck",
          "Shore power",
          "Port side to quay");
  private static final List<String> CLOSURES =
      List.of("Dredging", "Fender repair", "Crane service", "Quay inspection");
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
            "cranes", names("QC", 0, terminal.berths() * CRANES_PER_BERTH));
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
    List<String> vessels = new ArrayList<>();
    LINES.forEach(line -> SHIPS.forEach(ship -> vessels.add(line + " " + ship)));
    Collections.shuffle(vessels, random);
    long from = Instant.now().truncatedTo(ChronoUnit.HOURS).getEpochSecond() - 48 * HOUR_SECONDS;
    long until = from + Duration.ofDays(14).toSeconds();
    List<Object> bookings = new ArrayList<>();
    for (int berth = 0; berth < terminal.berths(); berth++) {
      long start = from + random.nextInt(8) * HOUR_SECONDS;
      for (int nth = 0; start < until; nth++) {
        boolean closure = (nth + 4 * berth) % 11 == 7;
        int cranes = closure ? random.nextInt(2) : 1 + random.nextInt(CRANES_PER_BERTH);
        long end = start + (9 + 3 * cranes + random.nextInt(8)) * HOUR_SECONDS;
        String note = random.nextInt(3) == 0 ? NOTES.get(random.nextInt(NOTES.size())) : "";
        var call =
            Map.of(
                "id",
                terminal.name() + "-" + (bookings.size() + 1),
                "vessel",
                closure ? "" : vessels.get(bookings.size()),
                "berth",
                "B" + (berth + 1),
                "cranes",
                names("QC", berth * CRANES_PER_BERTH, cranes),
                "start",
                start,
                "end",
                end,
                "note",
                closure ? CLOSURES.get(2 * cranes + random.nextInt(2)) : note);
        bookings.add(Map.of("op", "book", "call", call));
        start = end + (2 + random.nextInt(random.nextInt(3) == 0 ? 34 : 9)) * HOUR_SECONDS;
      }
    }
    // The zone is not in `init`, since that would conflict with the boards of an earlier run.
    bookings.add(Map.of("op", "equip", "timeZone", terminal.timeZone()));
    return bookings;
  }

  private static List<String> names(String prefix, int skipped, int count) {
    return IntStream.rangeClosed(skipped + 1, skipped + count).mapToObj(i -> prefix + i).toList();
  }

  private static String json(Object value) {
    return JsonMapper.shared().writeValueAsString(value);
  }
}
