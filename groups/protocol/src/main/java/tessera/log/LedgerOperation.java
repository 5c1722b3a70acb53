package tessera.log;

/**
 * One step of a change to a ledger. A change is one part or several, and happens whole or not at
 * all.
 *
 * @param places the frames that hold its payload: one, unless it was too large for a batch
 * @param payload needed only for a state; the rest is read from its places on demand
 */
record LedgerOperation(Kind kind, long index, long[] places, byte[] payload) {
  static final byte[] NO_PAYLOAD = {};

  /** The ordinal is written to disk, so new kinds go last. */
  enum Kind {
    /** Opens a base, and drops everything. */
    ERASE,
    /** Opens a base, and keeps earlier records as history. */
    REBASE,
    /** Closes a base. */
    END,
    STATE,
    CHECKPOINT,
    RECORD,
    /** Carries the mark of damage into a base. */
    DAMAGED,
    /**
     * A recovery found damage, and the ledger goes on from the change whose position is this part's
     * index. What lies between is void.
     */
    RESUME;

    boolean opensBase() {
      return this == ERASE || this == REBASE;
    }
  }
}
