package tessera.client;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import tessera.client.ScriptedEnvironment.Request;

/** A model of board "east" for one client. It appends numbers, and rejects every seventh. */
final class ModelBoard {
  private static final String HELD = "'status':'rejected','reason':'held','retryAfterMs':1";

  final List<Integer> applied = new ArrayList<>();
  private final TreeMap<Long, String> outcomes = new TreeMap<>();
  private final List<Long> numbers = new ArrayList<>();
  private long settled;

  static Edit edit(int value) {
    return Edit.on("east", "[" + value + "]");
  }

  /** Puts an attempt into the board's order, and returns its answer. */
  String judge(Request attempt, boolean isHeld) {
    if (attempt.is("http")) {
      return historyFor(attempt);
    }
    long n = attempt.number("n");
    String outcome = outcomes.get(n);
    if (outcome != null) {
      return outcome;
    } else if (n <= settled) {
      return "'status':'invalid','reason':'settled'";
    } else if (!attempt.field("follows").isEmpty()
        && outcomes.getOrDefault(attempt.number("follows"), HELD).equals(HELD)) {
      return "'status':'refused','reason':'out_of_order'";
    }
    outcome = isHeld ? HELD : apply(Integer.parseInt(attempt.text().replaceAll(".*\\[|].*", "")));
    outcomes.put(n, outcome);
    if (numbers.size() < applied.size()) {
      numbers.add(n);
    }
    settled = Math.max(settled, attempt.number("settled"));
    outcomes.headMap(settled, true).clear();
    return outcome;
  }

  private String historyFor(Request request) {
    int after = Integer.parseInt(request.text().replaceAll(".*after=|&.*", ""));
    return "'events':[{'seq':" + (after + 1) + ",'client':'me','n':" + numbers.get(after) + "}]";
  }

  private String apply(int value) {
    if (value % 7 == 0) {
      return "'status':'rejected','reason':'overlap'";
    }
    applied.add(value);
    return "'status':'confirmed','seqs':{'east':" + applied.size() + "}";
  }
}
