package tessera.torture.check;

import java.util.OptionalLong;
import tessera.torture.plan.Model;
import tessera.torture.record.Json;
import tessera.torture.record.Time;
import tools.jackson.databind.JsonNode;

/** A board as some server showed it at one {@code seq}. */
record Observation(
    Kind kind,
    String server,
    long sent,
    long got,
    long seq,
    String hash,
    long view,
    OptionalLong state) {

  enum Kind {
    /** A default read, or a board's part of a cut. */
    FRESH_READ,
    AT_LEAST_READ,
    SNAPSHOT,
    REPLICA,
    /** In another cluster, which numbers its views afresh. */
    RESTORED
  }

  static Observation of(String app, Kind kind, String server, long sent, long got, JsonNode shown) {
    return new Observation(
        kind,
        server.intern(),
        sent,
        got,
        Json.number(shown, "seq"),
        Json.text(shown, "hash"),
        Json.number(shown, "view"),
        kind == Kind.REPLICA
            ? OptionalLong.empty()
            : OptionalLong.of(Model.of(app, shown.path("state")).digest()));
  }

  boolean isFresh() {
    return kind == Kind.FRESH_READ;
  }

  boolean isRead() {
    return isFresh() || kind == Kind.AT_LEAST_READ;
  }

  @Override
  public String toString() {
    return "[%s via %s, %s to %s: seq %d, hash %s, view %d]"
        .formatted(kind, server, Time.show(sent), Time.show(got), seq, hash, view);
  }
}
