package tessera.torture.check;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Entry.Asked;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/**
 * What the answers to its writers say of one board of the additions' experiment. They repeat every
 * edit until it is decided, so each {@code seq} is known. The state of a {@code json} board is the
 * {@code n} of its latest edit, in the member {@code last}.
 */
final class Ledger {
  final String board;
  long firstAskedAt = RunContext.NEVER;
  long madeAt = RunContext.NEVER;
  long purgeAskedAt = RunContext.NEVER;
  boolean isJson;

  /** By {@code seq}, the first confirmation of its edit. */
  final TreeMap<Long, Asked> edits = new TreeMap<>();

  /** By {@code seq}, the {@code time} that some event has shown. */
  final Map<Long, Long> times = new HashMap<>();

  private final Map<Long, String> hashes = new HashMap<>();
  private final HighestSeqSeen confirmed = new HighestSeqSeen();

  Ledger(String board) {
    this.board = board;
  }

  void onMake(Asked make) {
    isJson = Json.text(make.request(), "app").equals("json");
    firstAskedAt = Math.min(firstAskedAt, make.exchange().sent());
    if (make.exchange().is("ok")) {
      madeAt = Math.min(madeAt, make.exchange().got());
    }
  }

  /** Returns whether no other edit was confirmed at that {@code seq}. */
  boolean onConfirmed(long seq, Asked edit) {
    confirmed.raise(edit.exchange().got(), seq, edit.exchange());
    edits.putIfAbsent(seq, edit);
    return nAt(seq) == Json.number(edit.request(), "n");
  }

  /** The highest {@code seq} that was confirmed before that time. */
  long confirmedBefore(long time) {
    return confirmed.before(time).seq();
  }

  long nAt(long seq) {
    var edit = edits.get(seq);
    return edit == null ? Json.ABSENT : Json.number(edit.request(), "n");
  }

  JsonNode stateAt(long seq) {
    var edit = edits.get(seq);
    return edit != null && edit.ask() == Ask.REVERT
        ? stateAt(Json.number(edit.request(), "toSeq"))
        : Json.parse("{\"last\":%d}".formatted(seq == 0 ? 0 : nAt(seq)));
  }

  /** Whether a read or a snapshot shows the state of its {@code seq}. */
  boolean isTrueState(JsonNode shown) {
    long seq = Json.number(shown, "seq");
    return (!isJson || shown.path("state").equals(stateAt(seq))) && hasKnownHash(shown);
  }

  /**
   * Whether an event is the edit that was confirmed at its {@code seq}, as others have shown it.
   */
  boolean isTrueEvent(JsonNode event) {
    long seq = Json.number(event, "seq");
    var edit = edits.get(seq);
    long time = Json.number(event, "time");
    return edit != null
        && Json.number(event, "n") == nAt(seq)
        && (edit.ask() == Ask.REVERT
            || isSameJson(event.path("ops"), edit.request().path("boards").path(board)))
        && times.computeIfAbsent(seq, unused -> time) == time
        && hasKnownHash(event);
  }

  /** A berth plan fills in the fields that a booking has left out, so only ledgers are compared. */
  private boolean isSameJson(JsonNode shown, JsonNode sent) {
    return !isJson || shown.equals(sent);
  }

  private boolean hasKnownHash(JsonNode shown) {
    String hash = Json.text(shown, "hash");
    return hashes.computeIfAbsent(Json.number(shown, "seq"), unused -> hash).equals(hash);
  }

  boolean mayBePurged(Exchange request) {
    return purgeAskedAt < request.got();
  }

  /** Whether the board existed throughout the request, and since that long before. */
  boolean existedDuring(Exchange request, long lead) {
    return madeAt < request.sent() - lead && !mayBePurged(request);
  }
}
