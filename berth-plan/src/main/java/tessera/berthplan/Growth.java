package tessera.berthplan;

/** By how much a plan grows in each of the ways that it can be full. */
record Growth(int calls, int bytes, int berths, int cranes) {
  static final Growth NONE = new Growth(0, 0, 0, 0);

  Growth max(Growth other) {
    return new Growth(
        Math.max(calls, other.calls),
        Math.max(bytes, other.bytes),
        Math.max(berths, other.berths),
        Math.max(cranes, other.cranes));
  }

  Growth plus(Growth other, int times) {
    return new Growth(
        calls + times * other.calls,
        bytes + times * other.bytes,
        berths + times * other.berths,
        cranes + times * other.cranes);
  }

  boolean fits(BerthPlan plan) {
    return plan.calls().size() + calls <= Limits.MAX_CALLS
        && plan.jsonBytes() + bytes <= Limits.MAX_PLAN_BYTES
        && plan.berths().size() + berths <= Limits.MAX_EQUIPMENT
        && plan.cranes().size() + cranes <= Limits.MAX_EQUIPMENT;
  }
}
