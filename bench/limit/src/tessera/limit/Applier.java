package tessera.limit;

import java.util.List;
import java.util.Locale;

/** Applies confirmed edits exactly once, and writes their answers and events for the gateway. */
final class Applier {
  private static final List<String> VESSELS =
      List.of(
          "Aurora", "Bergen Star", "Cap Sounio", "Dalian Express", "Elbe Trader", "Fjord Pearl");

  private final Layout layout;
  private final Gateway gateway;
  private final Outcomes outcomes = new Outcomes();
  private final Amendment amendment = new Amendment();
  private final Bytes json = new Bytes(0);
  private final Bytes output = new Bytes(0);

  Applier(Layout layout, Gateway gateway) {
    this.layout = layout;
    this.gateway = gateway;
  }

  void bookFirstCalls(Replica replica) {
    for (int call = 0; call < layout.calls(replica.board); call++) {
      amendment.parse(Operations.putAmendment(json.clear(), call, call * 7919, 0).array, 0);
      replica.plan.book(amendment, VESSELS.get(call % VESSELS.size()), call % Operations.BERTHS);
    }
  }

  void apply(Replica replica, PendingEdits pending, int slot) {
    byte[] bytes = pending.bytes;
    int at = PendingEdits.offsetOf(slot);
    int namesLength = bytes[at + Records.NAMES_LENGTH];
    long number = Bytes.getLong(bytes, at + Records.NUMBER);
    int row = outcomes.row(replica.board, bytes, at + Records.NAMES, namesLength);
    long seq = outcomes.recall(row, number, Bytes.getLong(bytes, at + Records.SETTLED));
    String rejection = seq == Outcomes.SETTLED ? "settled" : "";
    boolean applied = false;
    if (seq == Outcomes.UNKNOWN) {
      BerthPlan.Result result =
          replica.plan.amend(amendment.parse(bytes, at + Records.NAMES + namesLength));
      applied = result == BerthPlan.Result.APPLIED;
      if (applied) {
        seq = replica.plan.seq;
        outcomes.remember(row, number, seq);
      } else {
        rejection = result.name().toLowerCase(Locale.ROOT);
      }
    }
    if (replica.isSequencer) {
      writeAnswer(replica, pending.references[slot], seq, rejection);
      Records.putJson(output, Records.ANSWER, pending.connections[slot], json);
    }
    if (applied && gateway.isWatched(replica.board)) {
      writeEvent(replica, bytes, at);
      Records.putJson(output, Records.EVENT, replica.board, json);
    }
  }

  void flush() {
    gateway.post(output);
  }

  private void writeAnswer(Replica replica, long reference, long seq, String rejection) {
    json.clear().put("{\"type\":\"answer\",\"ref\":").putDecimal(reference);
    if (rejection.isEmpty()) {
      json.put(",\"status\":\"confirmed\",\"seqs\":{\"").put(layout.name(replica.board));
      json.put("\":").putDecimal(seq).put("}}");
    } else {
      json.put(",\"status\":\"rejected\",\"reason\":\"").put(rejection).put("\"}");
    }
  }

  private void writeEvent(Replica replica, byte[] bytes, int at) {
    int client = at + Records.NAMES;
    int subject = client + bytes[at + Records.CLIENT_LENGTH];
    int operations = client + bytes[at + Records.NAMES_LENGTH];
    int end = at + Records.length(bytes, at);
    json.clear().put("{\"type\":\"edit\",\"board\":\"").put(layout.name(replica.board));
    json.put("\",\"seq\":").putDecimal(replica.plan.seq);
    json.put(",\"hash\":\"").putHex(replica.plan.hashHigh).putHex(replica.plan.hashLow);
    json.put("\",\"view\":1,\"client\":\"").put(bytes, client, subject - client);
    json.put("\",\"n\":").putDecimal(Bytes.getLong(bytes, at + Records.NUMBER));
    json.put(",\"subject\":\"").put(bytes, subject, operations - subject);
    json.put("\",\"ops\":").put(bytes, operations, end - operations).putByte('}');
  }
}
