package tessera.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tessera.bench.workload.BoardPlan;
import tessera.client.Event;
import tessera.client.Session;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One board, as the driver that alone edits it knows it. */
final class Board {
  final BoardPlan plan;
  final Quay quay;
  final Ledger ledger;
  final List<Session> crew = new ArrayList<>();

  /** Edits that are under way, or whose outcome will never be known. */
  int unsettled;

  Board(BoardPlan plan, Operations operations, Ledger.Judge judge) {
    this.plan = plan;
    this.quay = new Quay(plan.calls(), operations);
    this.ledger = new Ledger(plan.id(), judge);
  }

  String id() {
    return plan.id();
  }

  /** Checks a default read, made when nothing was {@link #unsettled}. */
  void checkFinal(Event.Snapshot read) {
    ledger.checkFinal(read.seq(), read.hash());
    JsonNode found = JsonMapper.shared().readTree(read.state()).path("calls");
    JsonNode expected = JsonMapper.shared().readTree(quay.expected());
    Stream.concat(expected.propertyNames().stream(), found.propertyNames().stream())
        .filter(call -> !expected.path(call).equals(found.path(call)))
        .findFirst()
        .ifPresent(
            call ->
                ledger.wrong(
                    "it ends with "
                        + call
                        + " as "
                        + found.get(call)
                        + " and not "
                        + expected.get(call)));
  }
}
