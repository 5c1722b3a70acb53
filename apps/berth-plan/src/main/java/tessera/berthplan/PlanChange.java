package tessera.berthplan;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.app.Change;

/**
 * A prepared change of a plan.
 *
 * @param arriving the ships that it books, or writes over another vessel
 * @param leaving the ships that it cancels, or writes another vessel over
 */
record PlanChange(List<byte[]> steps, Map<Utf8Text, Call> arriving, Map<Utf8Text, Call> leaving)
    implements Change {
  static PlanChange between(
      Parser.Contents present, Parser.Contents to, int maxStepBytes, long stateBytes) {
    return new PlanChange(
        new PlanDiff(present, to).steps(maxStepBytes, stateBytes),
        shipsOnlyIn(to, present),
        shipsOnlyIn(present, to));
  }

  private static Map<Utf8Text, Call> shipsOnlyIn(Parser.Contents plan, Parser.Contents other) {
    var ships = new HashMap<>(PlanDiff.byId(plan.calls()));
    for (Call call : other.calls()) {
      ships.computeIfPresent(
          call.id(), (id, own) -> own.vessel().equals(call.vessel()) ? null : own);
    }
    return ships;
  }

  @Override
  public boolean isGuarded() {
    return true;
  }

  @Override
  public boolean mayHalveMoves() {
    return !arriving.isEmpty() || !leaving.isEmpty();
  }

  @Override
  public Map<String, Harm> harmTo(byte[] moveOpsJson, boolean isOwn) {
    Set<Utf8Text> brought = new HashSet<>();
    Set<Utf8Text> taken = new HashSet<>();
    List<Op> ops = Parser.ops(moveOpsJson);
    for (Op op : ops) {
      if (op instanceof Op.Book book) {
        brought.add(book.id());
      } else if (op instanceof Op.Cancel cancel) {
        taken.add(cancel.id());
      }
    }
    // A copy's move is repeated by half, and the board's is taken back by half.
    Set<Utf8Text> doubled = isOwn ? brought : taken;
    Set<Utf8Text> lost = isOwn ? taken : brought;
    var harms = new LinkedHashMap<String, Harm>();
    for (Op op : ops) {
      if (op instanceof Op.OnCall on && !(op instanceof Op.Amend)) {
        Call in = arriving.get(on.id());
        Call out = leaving.get(on.id());
        if (in != null && (out == null || doubled.contains(on.id()))) {
          harms.put(in.title(), doubled.contains(on.id()) ? Harm.DOUBLES : Harm.NONE);
        }
        // A corrected name of a ship that a move has brought loses nothing.
        if (out != null && (in == null || (isOwn && lost.contains(on.id())))) {
          harms.put(out.title(), lost.contains(on.id()) ? Harm.LOSES : Harm.NONE);
        }
      }
    }
    return harms;
  }
}
