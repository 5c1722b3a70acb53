package tessera.torture.check;

import static tessera.torture.check.Promise.LISTING;
import static tessera.torture.check.Promise.SEARCH;
import static tessera.torture.record.Time.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Entry.Asked;
import tessera.torture.record.Entry.SideFault;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/** Judges listings, and searches for the one ship that there is. */
final class FinderRules {
  private static final long LISTING_AGE = 5 * SECOND;
  private static final long BLIND_AFTER_CUT = 2 * SECOND;

  private FinderRules() {}

  static void check(AdditionsRecord record, Map<String, CatalogRules> catalog) {
    var moves = movesIn(record);
    for (var asked : record.all(Ask.LIST, Ask.SEARCH)) {
      var exchange = asked.exchange();
      if (!exchange.is("ok")) {
        record.findings.require(
            asked.ask() == Ask.LIST ? LISTING : SEARCH,
            exchange.undecided(),
            "turned down: %s",
            exchange);
      } else if (asked.ask() == Ask.LIST) {
        catalog.forEach((board, rules) -> checkListing(record, asked, record.ledger(board), rules));
      } else {
        checkSearch(record, exchange, moves);
      }
    }
  }

  /** Takes a glob that ends with its only star. */
  static boolean matches(String glob, String board) {
    return board.startsWith(glob.replace("*", ""));
  }

  private static void checkListing(
      AdditionsRecord record, Asked asked, Ledger ledger, CatalogRules catalog) {
    var exchange = asked.exchange();
    var row =
        exchange
            .answer()
            .path("boards")
            .valueStream()
            .filter(listed -> Json.text(listed, "board").equals(ledger.board))
            .findAny();
    if (row.isPresent()) {
      long since = exchange.sent() - LISTING_AGE;
      JsonNode listed = row.get();
      record.findings.require(
          LISTING,
          Json.number(listed, "seq") >= ledger.confirmedBefore(since)
              && catalog
                  .conditionsDuring(since, exchange.got())
                  .anyMatch(
                      condition ->
                          listed.path("labels").equals(condition.labels())
                              && listed.path("deleted").asBoolean(false) == condition.isDeleted()),
          "%s is too old, or never was: %s",
          listed,
          exchange);
    } else if (matches(Json.text(asked.request(), "match"), ledger.board)
        && ledger.existedDuring(exchange, LISTING_AGE)) {
      record.findings.require(
          LISTING,
          Json.strings(exchange.answer().path("unavailable")).contains(ledger.board),
          "%s is left out: %s",
          ledger.board,
          exchange);
    }
  }

  /** Returns each confirmed move, from its first attempt to its confirmation. */
  private static List<long[]> movesIn(AdditionsRecord record) {
    var firstSent = new HashMap<Long, Long>();
    var attempts = record.all(Ask.EDIT).stream().filter(edit -> edit.board().isEmpty()).toList();
    attempts.forEach(
        move -> firstSent.putIfAbsent(Json.number(move.request(), "n"), move.exchange().sent()));
    return attempts.stream()
        .filter(move -> move.exchange().is("confirmed"))
        .map(
            move ->
                new long[] {
                  firstSent.getOrDefault(Json.number(move.request(), "n"), 0L),
                  move.exchange().got()
                })
        .toList();
  }

  private static void checkSearch(AdditionsRecord record, Exchange search, List<long[]> moves) {
    var found = search.answer();
    long meanwhile =
        moves.stream().filter(move -> move[0] <= search.got() && search.sent() <= move[1]).count();
    if (found.path("settled").asBoolean(false) && meanwhile <= 1) {
      boolean mayMiss =
          !found.path("unavailable").isEmpty()
              || record.hadFault(SideFault.CUT, search.sent() - BLIND_AFTER_CUT, search.got());
      int count = found.path("matches").size();
      record.findings.require(
          SEARCH,
          count == 1 || (count == 0 && mayMiss),
          "the ship is shown %s times: %s",
          count,
          search);
    }
  }
}
