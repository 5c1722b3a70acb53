package tessera.berthplan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Everything that an edit's outcome depends on, which is used to detect conflicts with holds.
 *
 * @param ids the calls that its operations name
 * @param equipped the equipment that it adds or removes
 * @param setsTimeZone whether it sets the time zone, whose length counts towards the plan's size
 * @param guardsQuay whether it has a {@link QuayGuard}
 * @param before those calls before the edit
 * @param after those calls after the edit
 * @param peak the most that the plan has grown after any one operation
 */
record EditFootprint(
    List<Utf8Text> ids,
    List<Piece> equipped,
    boolean setsTimeZone,
    boolean guardsQuay,
    List<Call> before,
    List<Call> after,
    SizeDelta peak) {
  /** The heap that a call takes in a footprint, beside its packed value. */
  private static final int CALL_BYTES = 600;

  // The same for each of its cranes and custom fields.
  private static final int CRANE_BYTES = 11;
  private static final int FIELD_BYTES = 80;

  /** One berth or crane. */
  record Piece(EquipmentKind kind, Utf8Text name) {
    static List<Piece> neededBy(Call call) {
      var pieces = new ArrayList<Piece>(1 + call.cranes().size());
      pieces.add(new Piece(EquipmentKind.BERTH, call.berth()));
      for (Utf8Text crane : call.cranes()) {
        pieces.add(new Piece(EquipmentKind.CRANE, crane));
      }
      return pieces;
    }

    @Override
    public String toString() {
      return kind + " '" + name + "'";
    }
  }

  /**
   * Computes an edit's footprint. It includes names and windows from operations that never ran,
   * since "held" takes precedence over the failure that stopped them.
   */
  static EditFootprint of(List<Op> ops, Draft draft) {
    return of(ops, draft, draft.wanted(ops));
  }

  static EditFootprint of(List<Op> ops, Draft draft, List<Call> after) {
    var ids = new ArrayList<Utf8Text>(ops.size());
    var equipped = new ArrayList<Piece>();
    boolean setsTimeZone = false;
    boolean guardsQuay = false;
    for (Op op : ops) {
      if (op instanceof Op.OnCall onCall) {
        ids.add(onCall.id());
      } else if (op instanceof Op.Equip equip) {
        addAll(equipped, EquipmentKind.BERTH, equip.addBerths(), equip.removeBerths());
        addAll(equipped, EquipmentKind.CRANE, equip.addCranes(), equip.removeCranes());
        setsTimeZone |= equip.timeZone() != null;
        guardsQuay |= !equip.guard().equals(QuayGuard.NONE);
      }
    }
    return new EditFootprint(
        ids, equipped, setsTimeZone, guardsQuay, draft.replaced(), after, draft.peak());
  }

  /** Computes the footprint of a valid operation that has not been applied. */
  static EditFootprint of(Op.OnCall op, SizeDelta peak, Calls calls) {
    List<Call> before = op instanceof Op.Book ? List.of() : List.of(calls.get(calls.find(op.id())));
    List<Call> after = List.of();
    if (op instanceof Op.Book book) {
      after = List.of(book.call());
    } else if (op instanceof Op.Amend amend) {
      after = List.of(amend.set().over(before.get(0), 0));
    }
    return new EditFootprint(List.of(op.id()), List.of(), false, false, before, after, peak);
  }

  long memoryBytes() {
    return Stream.concat(before.stream(), after.stream())
        .mapToLong(
            call ->
                memoryOfCall(
                    PackedCall.valueBytes(call), call.cranes().size(), call.fields().size()))
        .sum();
  }

  static long memoryOfCall(int valueBytes, long cranes, long fields) {
    return CALL_BYTES + valueBytes + CRANE_BYTES * cranes + FIELD_BYTES * fields;
  }

  private static void addAll(
      List<Piece> pieces, EquipmentKind kind, List<Utf8Text> added, List<Utf8Text> removed) {
    added.forEach(name -> pieces.add(new Piece(kind, name)));
    removed.forEach(name -> pieces.add(new Piece(kind, name)));
  }
}
