package tessera.bench.load;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates berth-plan operations. A board is a grid of <em>slots</em>, each a berth with its two
 * cranes for two days. A call stays within its slot, so no two calls can overlap. Everything that
 * an edit writes is derived from one random number, its <em>draw</em>, so only that number needs to
 * be stored.
 */
final class Operations {
  private static final int BERTHS = 10;
  private static final long EPOCH_SECONDS = 1_800_000_000;
  private static final int SLOT_SECONDS = 48 * 3_600;
  private static final int TEXT_CHARS = 1 << 20;
  private static final List<String> VESSELS =
      List.of(
          "Aurora", "Bergen Star", "Cap Sounio", "Dalian Express", "Elbe Trader", "Fjord Pearl");

  private final int noteChars;

  /** The text from which notes are taken. It is random, so that compression gives no advantage. */
  private final String text;

  Operations(int noteChars, RandomGenerator random) {
    this.noteChars = noteChars;
    var letters = new char[TEXT_CHARS + noteChars];
    for (int i = 0; i < letters.length; i++) {
      letters[i] = random.nextInt(6) == 0 ? ' ' : (char) random.nextInt('a', 'z' + 1);
    }
    this.text = new String(letters);
  }

  static String equipment() {
    return "{\"berths\":" + names("B", BERTHS) + ",\"cranes\":" + names("C", 2 * BERTHS) + '}';
  }

  static String id(int call) {
    return "c" + call;
  }

  String book(int call, int slot, int draw) {
    return "{\"op\":\"book\",\"call\":{" + identity(call, slot) + ',' + schedule(slot, draw) + "}}";
  }

  String amend(int call, int slot, int draw) {
    return "{\"op\":\"amend\",\"id\":\"c" + call + "\",\"set\":{" + schedule(slot, draw) + "}}";
  }

  String cancel(int call, long version) {
    return "{\"op\":\"cancel\",\"id\":\"c" + call + "\",\"ifVersion\":" + version + '}';
  }

  /** The call as a read must show it. */
  String stored(int call, int slot, int draw, long version) {
    return '{'
        + identity(call, slot)
        + ','
        + schedule(slot, draw)
        + ",\"version\":"
        + version
        + '}';
  }

  private static String identity(int call, int slot) {
    String vessel = VESSELS.get(call % VESSELS.size());
    return "\"id\":\"c"
        + call
        + "\",\"vessel\":\""
        + vessel
        + "\",\"berth\":\"B"
        + (slot % BERTHS + 1)
        + '"';
  }

  private String schedule(int slot, int draw) {
    long start = EPOCH_SECONDS + (long) (slot / BERTHS) * SLOT_SECONDS + (draw % 144) * 300L;
    long end = start + 6 * 3_600 + (draw / 144 % 360) * 300L;
    int crane = 2 * (slot % BERTHS) + 1;
    String second = draw % 7 < 4 ? ",\"C" + (crane + 1) + '"' : "";
    int offset = draw % TEXT_CHARS;
    return "\"cranes\":[\"C"
        + crane
        + '"'
        + second
        + "],\"start\":"
        + start
        + ",\"end\":"
        + end
        + ",\"note\":\""
        + text.substring(offset, offset + noteChars)
        + '"';
  }

  private static String names(String prefix, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(i -> '"' + prefix + i + '"')
        .collect(Collectors.joining(",", "[", "]"));
  }
}
