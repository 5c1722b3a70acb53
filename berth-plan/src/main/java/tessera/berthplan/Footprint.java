package tessera.berthplan;

import java.util.ArrayList;
import java.util.List;

/**
 * All that an edit's outcome depends on.
 *
 * @param ids the calls that its operations name
 * @param equipped the equipment that it adds or removes
 * @param before those calls as the plan has them
 * @param after those calls as the edit leaves them
 * @param peak the most that the plan has grown after any one operation
 */
record Footprint(
    List<Text> ids, List<Piece> equipped, List<Call> before, List<Call> after, Growth peak) {
  /** One berth or crane. */
  record Piece(Kind kind, Text name) {
    static List<Piece> neededBy(Call call) {
      var pieces = new ArrayList<Piece>(1 + call.cranes().size());
      pieces.add(new Piece(Kind.BERTH, call.berth()));
      call.cranes().forEach(crane -> pieces.add(new Piece(Kind.CRANE, crane)));
      return pieces;
    }

    @Override
    public String toString() {
      return kind + " '" + name + "'";
    }
  }

  /** Names count even in operations that never ran, since "held" outranks what stopped them. */
  static Footprint of(List<Op> ops, Draft draft) {
    var ids = new ArrayList<Text>(ops.size());
    var equipped = new ArrayList<Piece>();
    for (Op op : ops) {
      if (op instanceof Op.OnCall onCall) {
        ids.add(onCall.id());
      } else if (op instanceof Op.Equip equip) {
        addAll(equipped, Kind.BERTH, equip.addBerths(), equip.removeBerths());
        addAll(equipped, Kind.CRANE, equip.addCranes(), equip.removeCranes());
      }
    }
    return new Footprint(ids, equipped, draft.replaced(), draft.written(), draft.peak());
  }

  private static void addAll(List<Piece> pieces, Kind kind, List<Text> added, List<Text> removed) {
    added.forEach(name -> pieces.add(new Piece(kind, name)));
    removed.forEach(name -> pieces.add(new Piece(kind, name)));
  }
}
