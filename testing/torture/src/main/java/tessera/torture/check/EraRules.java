package tessera.torture.check;

import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Json;

/** Judges what a client is told when it goes on from a {@code seq} that a loss has undone. */
final class EraRules {
  private EraRules() {}

  static void check(AdditionsRecord record) {
    for (var asked :
        record.all(
            Ask.LOST_READ, Ask.LOST_PAST, Ask.LOST_HISTORY, Ask.LOST_IF_SEQ, Ask.LOST_CHANGES)) {
      var exchange = asked.exchange();
      var answer = exchange.answer();
      var before = asked.request().path("before");
      var firstEvent = answer.path("events").path(0);
      boolean isKept =
          switch (asked.ask()) {
            case LOST_READ ->
                Json.number(answer, "seq") > Json.number(before, "seq")
                    && !Json.text(answer, "era").equals(Json.text(before, "era"));
            case LOST_IF_SEQ -> exchange.reason().equals("changed");
            case LOST_CHANGES ->
                Json.text(firstEvent, "type").equals("snapshot")
                    && Json.text(firstEvent, "reason").equals("jump");
            default -> exchange.http() == 410;
          };
      record.findings.require(
          Promise.ERAS,
          isKept,
          "%s from the lost seq %s of %s: %s",
          asked.ask(),
          Json.number(before, "seq"),
          asked.board(),
          exchange);
    }
  }
}
