package tessera.torture.load;

import static tessera.torture.load.AdditionsClient.PREFIX;

import java.io.IOException;
import java.util.List;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Json;

/** The users who write long histories, and those who read the past of every ledger. */
public final class Historians {
  private static final String LONG = PREFIX + "long";
  private static final List<String> LEDGERS = List.of(LONG, PREFIX + "short", PREFIX + "five");

  /** A newcomer that is under 20,000 edits behind replays the log, and so has the history. */
  private static final int LONG_EDITS = 21_000;

  private static final int FILLERS = 48;
  private static final int WRITERS = 6;
  private static final int READERS = 4;
  private static final int REST_MS = 40;
  private static final int PAGE_EDITS = 20;
  private static final int RECENT_EDITS = 300;

  private final AdditionsClient client;
  private final long beganMs = System.currentTimeMillis();

  public Historians(AdditionsClient client) {
    this.client = client;
  }

  /** Makes the boards. This stops all users, so it must come before any is started. */
  public void prepare() throws IOException, InterruptedException {
    for (String ledger : LEDGERS) {
      client.makeLedger(ledger, ledger.endsWith("five") ? 5 : 3);
    }
    for (int i = 0; i < FILLERS; i++) {
      client.start(0, () -> write(LONG));
    }
    for (long seq = -1; seq < LONG_EDITS && seq < client.confirmedSeq(LONG); ) {
      seq = client.confirmedSeq(LONG);
      for (int i = 0; i < 300 && client.confirmedSeq(LONG) == seq; i++) {
        Thread.sleep(100);
      }
    }
    client.stop();
  }

  public void start() {
    for (int i = 0; i < WRITERS; i++) {
      client.start(REST_MS, () -> write(client.any(LEDGERS)));
    }
    for (int i = 0; i < READERS; i++) {
      client.start(REST_MS, this::read);
    }
  }

  private void write(String ledger) throws IOException, InterruptedException {
    client.edit(ledger, client.newEntry(ledger));
  }

  private void read() {
    String ledger = client.any(client.ledgers());
    String path = "/v1/boards/" + ledger;
    var request = Json.object();
    switch (client.random.nextInt(5)) {
      case 0 -> client.get(Ask.PAST, ledger, path, request.put("seq", anySeq(ledger)));
      case 1 -> {
        long asOf = client.random.nextLong(beganMs, System.currentTimeMillis() + 1);
        client.get(Ask.PAST, ledger, path, request.put("asOf", asOf));
      }
      case 2 -> {
        request.putObject("from").put("board", ledger).put("seq", anySeq(ledger));
        request.putObject("to").put("board", ledger).put("seq", anySeq(ledger));
        client.record(Ask.DIFF, ledger, request, client.send("POST", "/v1/diffs", request));
      }
      default -> {
        request.put("after", anySeq(ledger)).put("limit", PAGE_EDITS);
        if (client.random.nextBoolean()) {
          request.put("item", "/tenth");
        }
        client.get(Ask.HISTORY, ledger, path + "/history", request);
      }
    }
  }

  /** Returns any confirmed {@code seq}, a recent one, or the latest. */
  private long anySeq(String ledger) {
    long latest = client.confirmedSeq(ledger);
    long reach = client.any(List.of(latest, Math.min(latest, RECENT_EDITS), 0L));
    return latest - client.random.nextLong(reach + 1);
  }
}
