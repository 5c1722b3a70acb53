package tessera.log;

/**
 * One operation within a change to a ledger. A change consists of one or more operations, and is
 * atomic.
 *
 * @param places the locations of the frames that hold the payload; there is one unless the payload
 *     was too large for a batch
 * @param payload is needed only if the kind {@link Kind#hasPayloadInMemory}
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
    /** Records in a base that the ledger is marked as damaged. */
    DAMAGED,
    /**
     * Records that a recovery found damage, and that the ledger continues from the change whose
     * position is this operation's index. The changes in between are ignored.
     */
    RESUME,
    /**
     * A piece of the next checkpoint, in a change of its own. Its index counts from 0. It has no
     * effect until a base adopts the pieces, by giving their number as the index that opens it.
     */
    PIECE,
    /**
     * Says that the pieces which its base adopted are a copy of the ledger. Its payload is how many
     * of them make up the checkpoint, whose index it has. Each further piece is a record.
     */
    CARRIED,
    /**
     * Gives its base the checkpoint and the later records that the ledger whose key is its index
     * has at this point of the log.
     */
    TAKEN_OVER,
    /** Gives its base a checkpoint that consists of earlier frames ({@link FrameReferences}). */
    REFERENCES,
    /**
     * Takes the place of a {@link #PIECE} of a copy that could not be read. Reading it fails, and
     * recovery treats it as the damage that it stands for.
     */
    LOST_PIECE,
    /** Gives its base a checkpoint and records that stay where they are ({@link FrameList}). */
    LISTED,
    /** Takes the place of the {@link LedgerContents.Item} whose number is its index. */
    MOVED,
    /** Is to {@link #MOVED} what {@link #LOST_PIECE} is to a piece. */
    LOST_MOVE;

    /** Returns whether recovery needs the payload. Others are read from their frames on demand. */
    boolean hasPayloadInMemory() {
      return this == STATE || this == CARRIED || this == REFERENCES || this == LISTED;
    }

    boolean standsForDamage() {
      return this == LOST_PIECE || this == LOST_MOVE;
    }

    boolean isPiece() {
      return this == PIECE || this == LOST_PIECE;
    }

    boolean opensBase() {
      return this == ERASE || this == REBASE;
    }
  }
}
