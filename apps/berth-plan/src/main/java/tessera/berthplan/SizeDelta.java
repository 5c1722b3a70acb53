package tessera.berthplan;

/** How much a plan grows in each dimension that has a limit. */
record SizeDelta(int calls, int bytes, int berths, int cranes) {
  static final SizeDelta NONE = new SizeDelta(0, 0, 0, 0);

  SizeDelta max(SizeDelta other) {
    return new SizeDelta(
        Math.max(calls, other.calls),
        Math.max(bytes, other.bytes),
        Math.max(berths, other.berths),
        Math.max(cranes, other.cranes));
  }

  SizeDelta plus(SizeDelta other, int times) {
    return new SizeDelta(
        calls + times * other.calls,
        bytes + times * other.bytes,
        berths + times * other.berths,
        cranes + times * other.cranes);
  }

  boolean fits(BerthPlan plan) {
    return plan.hasRoomFor(calls, bytes)
        && plan.berths().size() + berths <= Limits.MAX_EQUIPMENT
        && plan.cranes().size() + cranes <= Limits.MAX_EQUIPMENT;
  }
}
