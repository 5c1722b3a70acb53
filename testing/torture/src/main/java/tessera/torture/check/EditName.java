package tessera.torture.check;

import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/** What identifies an edit. Two subjects may use the same client and number. */
record EditName(String subject, String client, long n) {
  static EditName of(String subject, JsonNode edit) {
    return new EditName(
        subject.intern(), Json.text(edit, "client").intern(), Json.number(edit, "n"));
  }

  /** The edit that an event or a {@code pending} list speaks of. */
  static EditName shownIn(JsonNode event) {
    return of(Json.text(event, "subject"), event);
  }

  @Override
  public String toString() {
    return subject + "/" + client + "#" + n;
  }
}
