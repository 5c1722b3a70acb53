package tessera.guard;

/**
 * One call to a user's state, as a {@link ReplayLog} has it.
 *
 * @param opsJson the operations of the edit or the part
 * @param seq the number that the call was given, or 0
 * @param hold for a step that ends a hold, its place among the open ones, oldest first
 */
record Step(Kind kind, byte[] opsJson, long seq, int hold) {
  /** Snapshots store the ordinals. */
  enum Kind {
    EDIT,
    REJECTED_EDIT,
    HOLD,
    REJECTED_HOLD,
    /** The part is held from here on, even if the app does not grant it again. */
    HOLD_AGAIN,
    COMMIT,
    RELEASE,
    /** A hold ends without a call, because its call has thrown. */
    DROP,
    TO_JSON,
    SELF_CHECK;

    boolean opensHold() {
      return this == HOLD || this == HOLD_AGAIN;
    }

    boolean endsHold() {
      return this == COMMIT || this == RELEASE || this == DROP;
    }

    boolean takesSeq() {
      return this == EDIT || this == COMMIT;
    }

    /** Reads are not in the group's order, so replicas differ in them. */
    boolean isRead() {
      return this == TO_JSON || this == SELF_CHECK;
    }
  }

  static final Step TO_JSON = of(Kind.TO_JSON, new byte[0], 0);
  static final Step SELF_CHECK = of(Kind.SELF_CHECK, new byte[0], 0);

  static Step of(Kind kind, byte[] opsJson, long seq) {
    return new Step(kind, opsJson, seq, 0);
  }
}
