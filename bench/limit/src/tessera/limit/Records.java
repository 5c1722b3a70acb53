package tessera.limit;

/**
 * The format of the records that pass between threads, between servers and into the log. Each
 * begins with an int that holds its length and its type. An edit is encoded once, by the gateway,
 * and only copied after that.
 */
final class Records {
  /** An edit, with the fields below, then the names of its client and subject, then its JSON. */
  static final int EDIT = 1;

  /** A follower has synced the board's edits up to the position. */
  static final int ACKNOWLEDGEMENT = 2;

  /** A majority has synced the board's edits up to the position. */
  static final int CONFIRMATION = 3;

  /** From the gateway: a connection, the client's reference, and an edit's record. */
  static final int SUBMISSION = 4;

  /** To the gateway: a connection, and the JSON for it. */
  static final int ANSWER = 5;

  /** To the gateway: a board, and the JSON for its watchers. */
  static final int EVENT = 6;

  // These are the offsets of the fields.
  static final int BOARD = 4;
  static final int POSITION = 8;
  static final int NUMBER = 12;
  static final int SETTLED = 20;
  static final int NAMES_LENGTH = 36; // The client's clock lies before it.
  static final int CLIENT_LENGTH = 37;
  static final int NAMES = 38;
  static final int CONNECTION = 4;
  static final int REFERENCE = 8;
  static final int SUBMITTED_EDIT = 16;
  static final int JSON = 8;

  private Records() {}

  static Bytes begin(Bytes to, int type, int length) {
    return to.putInt(length << Byte.SIZE | type);
  }

  static void putPosition(Bytes to, int type, int board, int position) {
    begin(to, type, POSITION + Integer.BYTES).putInt(board).putInt(position);
  }

  /** Appends an answer for a connection, or an event for a board. */
  static void putJson(Bytes to, int type, int addressee, Bytes json) {
    begin(to, type, JSON + json.length).putInt(addressee).put(json);
  }

  static int type(byte[] bytes, int at) {
    return bytes[at];
  }

  static int length(byte[] bytes, int at) {
    return Bytes.getInt(bytes, at) >> Byte.SIZE;
  }
}
