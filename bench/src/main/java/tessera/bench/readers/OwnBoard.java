package tessera.bench.readers;

import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.client.BoardSpec;
import tessera.client.Edit;
import tessera.client.Outcome;
import tessera.client.Session;

/** A berth plan that the readers make for themselves. Its vessels are named after it. */
final class OwnBoard implements AutoCloseable {
  private static final int MOST_CALLS = 10_000;
  private static final int LARGEST_NOTE_CHARS = 1_450;
  private static final int BOOKINGS_PER_EDIT = 100;
  private static final int CHANGES_PER_EDIT = 1_000;

  /** These are more than ever lie between two of the states that a history stores. */
  private static final int LARGE_EDITS = 700;

  private static final int SLOT_SECONDS = 3_600;

  final String name = "readers-" + randomText(12);
  private final Session session;
  private long firstSeq;
  private long lastSeq;

  private OwnBoard(Session session) {
    this.session = session;
    var spec = new BoardSpec("berth-plan", 3, "{\"berths\":[\"B1\"],\"cranes\":[]}");
    session.createBoard(name, spec).join();
  }

  static OwnBoard withOneCall(Session session) {
    var board = new OwnBoard(session);
    board.edit(0, 1, call -> board.booking(call, 0));
    return board;
  }

  /** Makes 16 MB of calls, and then edits that are short to send and slow to apply. */
  static OwnBoard largest(Session session) {
    var board = new OwnBoard(session);
    for (int first = 0; first < MOST_CALLS; first += BOOKINGS_PER_EDIT) {
      board.edit(first, BOOKINGS_PER_EDIT, call -> board.booking(call, LARGEST_NOTE_CHARS));
    }
    board.firstSeq = board.lastSeq;
    for (int i = 0; i < LARGE_EDITS; i++) {
      board.edit(i * CHANGES_PER_EDIT % MOST_CALLS, CHANGES_PER_EDIT, OwnBoard::retiming);
    }
    return board;
  }

  /** Draws a {@code seq} at which the board had all its calls. */
  long anySeq() {
    return ThreadLocalRandom.current().nextLong(firstSeq, lastSeq);
  }

  private String booking(int call, int noteChars) {
    return "{\"op\":\"book\",\"call\":{\"id\":\"c%s\",\"vessel\":\"%s\",\"berth\":\"B1\",\"cranes\":[],\"start\":%s,\"end\":%s,\"note\":\"%s\"}}"
        .formatted(call, name, call * SLOT_SECONDS, anyEndOf(call), randomText(noteChars));
  }

  private static String retiming(int call) {
    return "{\"op\":\"amend\",\"id\":\"c" + call + "\",\"set\":{\"end\":" + anyEndOf(call) + "}}";
  }

  private static int anyEndOf(int call) {
    return call * SLOT_SECONDS + ThreadLocalRandom.current().nextInt(1, SLOT_SECONDS);
  }

  private static String randomText(int chars) {
    var bytes = new byte[chars / 2];
    ThreadLocalRandom.current().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private void edit(int firstCall, int calls, IntFunction<String> op) {
    String ops =
        IntStream.range(firstCall, firstCall + calls)
            .mapToObj(op)
            .collect(Collectors.joining(",", "[", "]"));
    Outcome outcome = session.edit(Edit.on(name, ops)).join();
    if (!(outcome instanceof Outcome.Confirmed confirmed)) {
      throw new IllegalStateException(name + " could not be filled: " + outcome);
    }
    lastSeq = confirmed.seq(name);
  }

  @Override
  public void close() {
    session.purge(name).join();
  }
}
