package tessera.torture.check;

import static tessera.torture.check.Promise.ONE_ORDER;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import tessera.torture.plan.Ops;
import tessera.torture.record.Json;
import tessera.torture.record.Time;
import tools.jackson.databind.JsonNode;

/** A board's order of edits, pieced together from all watchers and history pages. */
final class Order {
  /** One {@code edit} event, and who showed it first. */
  record Slot(
      long seq,
      EditName name,
      long opsDigest,
      List<String> with,
      String hash,
      long view,
      String server,
      long seen) {
    @Override
    public String toString() {
      return "[seq %d = %s, hash %s, view %d, shown by %s at %s]"
          .formatted(seq, name, hash, view, server, Time.show(seen));
    }
  }

  final NavigableMap<Long, Slot> slots = new TreeMap<>();
  private final Findings findings;

  Order(Findings findings) {
    this.findings = findings;
  }

  void onEdit(String server, long at, JsonNode event) {
    var slot =
        new Slot(
            Json.number(event, "seq"),
            EditName.shownIn(event),
            Ops.digest(event.path("ops")),
            Json.strings(event.path("with")),
            Json.text(event, "hash"),
            Json.number(event, "view"),
            server.intern(),
            at);
    var first = slots.putIfAbsent(slot.seq, slot);
    if (first == null) {
      return;
    }
    boolean same =
        first.name.equals(slot.name)
            && first.opsDigest == slot.opsDigest
            && first.hash.equals(slot.hash)
            && first.with.size() == slot.with.size()
            && first.with.containsAll(slot.with);
    if (findings.require(ONE_ORDER, same, "two accounts of one seq: %s and %s", first, slot)) {
      findings.require(
          Promise.VIEWS, first.view == slot.view, "one edit in two views: %s and %s", first, slot);
    }
  }
}
