package tessera.torture.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.torture.check.Promise.FEED;

import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Entry.Asked;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/**
 * Judges one page of the feed, from the places at which an earlier page has left its consumer.
 * Nothing expires and nothing is lost, so each board must come from its creation, edit by edit.
 */
final class FeedRules {
  private record Place(long seq, boolean isDeleted) {}

  private static final Place UNSEEN = new Place(Json.ABSENT, false);
  private static final Place PURGED = new Place(Long.MAX_VALUE, false);

  private final AdditionsRecord record;
  private final Map<String, CatalogRules> catalog;
  private final Asked page;
  private final Map<String, Place> places;

  private FeedRules(
      AdditionsRecord record,
      Map<String, CatalogRules> catalog,
      Asked page,
      Map<String, Place> places) {
    this.record = record;
    this.catalog = catalog;
    this.page = page;
    this.places = new HashMap<>(places);
  }

  static void check(AdditionsRecord record, Map<String, CatalogRules> catalog) {
    var placesByPage = new HashMap<Long, Map<String, Place>>();
    for (var page : record.all(Ask.CHANGES)) {
      var before = placesByPage.getOrDefault(Json.number(page.request(), "after"), Map.of());
      var rules = new FeedRules(record, catalog, page, before);
      var exchange = page.exchange();
      rules.require(exchange.is("ok") || exchange.undecided(), "a cursor was turned down", "");
      if (exchange.is("ok")) {
        exchange.answer().path("events").forEach(rules::onEvent);
        if (exchange.answer().path("events").isEmpty()) {
          rules.checkNothingIsLeft();
        }
        placesByPage.put(Json.number(page.request(), "page"), rules.places);
      }
    }
  }

  private void onEvent(JsonNode event) {
    String board = Json.text(event, "board");
    var ledger = record.ledger(board);
    var place = places.getOrDefault(board, UNSEEN);
    long seq = Json.number(event, "seq");
    require(isInPart(board) && !place.equals(PURGED), "this board has no more events here", event);
    switch (Json.text(event, "type")) {
      case "created" -> {
        require(place.equals(UNSEEN) && seq == 0, "a board begins again", event);
        require(ledger.isTrueState(event), "a first state is untrue", event);
        places.put(board, new Place(seq, false));
      }
      case "edit" -> {
        require(seq == place.seq + 1, "an edit is missed or repeated", event);
        require(ledger.isTrueEvent(event), "an edit is untrue", event);
        places.put(board, new Place(seq, place.isDeleted));
      }
      case "deleted", "undeleted" -> {
        boolean isDeleted = Json.text(event, "type").equals("deleted");
        require(isDeleted != place.isDeleted, "a mark is repeated", event);
        require(mayHaveMark(board, isDeleted, 0), "a mark is untrue", event);
        places.put(board, new Place(place.seq, isDeleted));
      }
      case "purged" -> {
        require(ledger.mayBePurged(page.exchange()), "a living board is called purged", event);
        places.put(board, PURGED);
      }
      default -> {
        require(false, "edits are skipped without need", event);
        places.put(board, new Place(seq, place.isDeleted));
      }
    }
  }

  private void checkNothingIsLeft() {
    var exchange = page.exchange();
    var unavailable = Json.strings(exchange.answer().path("unavailable"));
    for (var ledger : record.ledgers.values()) {
      String board = ledger.board;
      if (FinderRules.matches(Json.text(page.request(), "boards"), board)
          && isInPart(board)
          && ledger.existedDuring(exchange, 0)
          && !unavailable.contains(board)) {
        var place = places.getOrDefault(board, UNSEEN);
        require(
            place.seq >= ledger.confirmedBefore(exchange.sent())
                && mayHaveMark(board, place.isDeleted, exchange.sent()),
            "an empty page hides a change",
            board + " after " + place);
      }
    }
  }

  private boolean mayHaveMark(String board, boolean isDeleted, long since) {
    var rules = catalog.get(board);
    return rules != null
        && rules
            .conditionsDuring(since, page.exchange().got())
            .anyMatch(condition -> condition.isDeleted() == isDeleted);
  }

  private boolean isInPart(String board) {
    var crc = new CRC32C();
    crc.update(board.getBytes(UTF_8));
    var part = page.request().path("part");
    return crc.getValue() % part.path(1).asLong() == part.path(0).asLong();
  }

  private void require(boolean kept, String complaint, Object evidence) {
    record.findings.require(
        FEED, kept, complaint + ": %s in %s: %s", evidence, page.request(), page.exchange());
  }
}
