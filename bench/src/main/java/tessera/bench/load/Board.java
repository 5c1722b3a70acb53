package tessera.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tessera.bench.workload.BoardPlan;
import tessera.client.Event;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The generator's state for one board. Only one driver edits it. */
final class Board {
  private static final String CALLS = "\"calls\":";

  final BoardPlan plan;
  final BoardModel model;
  final OrderChecker orderChecker;
  final List<Planner> crew = new ArrayList<>();

  private final String id;

  /** Its roster, and the server to which lean planners send, as {@link LeanClient} numbers them. */
  int[] members = {};

  int route;

  /** Edits that are under way, or whose outcome will never be known. */
  int unsettled;

  /** Whether it has a busy board's rate at present. */
  boolean busy;

  /** Whether the workload's fault should leave it alone. */
  boolean bystander;

  Board(BoardPlan plan, Operations operations, OrderChecker.Listener judge) {
    this.plan = plan;
    this.id = plan.id();
    this.busy = plan.busy();
    this.model = new BoardModel(plan.calls(), operations);
    this.orderChecker = new OrderChecker(plan.id(), judge);
  }

  String id() {
    return id;
  }

  /** Checks a default read, made when nothing was {@link #unsettled}. */
  void checkFinal(Event.Snapshot read) {
    orderChecker.checkFinal(read.seq(), read.hash());
    String calls = model.expected();
    if (hasSameText(read.state(), calls)) {
      return;
    }
    JsonNode found = JsonMapper.shared().readTree(read.state()).path("calls");
    JsonNode expected = JsonMapper.shared().readTree(calls);
    Stream.concat(expected.propertyNames().stream(), found.propertyNames().stream())
        .filter(call -> !expected.path(call).equals(found.path(call)))
        .findFirst()
        .ifPresent(
            call ->
                orderChecker.wrong(
                    "it ends with "
                        + call
                        + " as "
                        + found.get(call)
                        + " and not "
                        + expected.get(call)));
  }

  /** A fast path that compares each call's text, in any order, without parsing the state. */
  private static boolean hasSameText(String state, String calls) {
    int at = state.indexOf(CALLS);
    return at >= 0
        && state.endsWith("}}}")
        && members(state, at + CALLS.length(), state.length() - 1)
            .equals(members(calls, 0, calls.length()));
  }

  private static List<String> members(String json, int from, int to) {
    var members = new ArrayList<String>();
    for (int at = from + 1, end; (end = json.indexOf('}', at)) >= 0 && end < to - 1; at = end + 2) {
      members.add(json.substring(at, end));
    }
    members.sort(null);
    return members;
  }
}
