package tessera.berthplan;

import java.util.Arrays;
import java.util.EnumSet;

/** The names of fields and operations, recognised in JSON without making a string. */
enum JsonKeyword {
  OP("op"),
  BOOK("book"),
  AMEND("amend"),
  CANCEL("cancel"),
  EQUIP("equip"),
  CALL("call"),
  SET("set"),
  ID("id"),
  IF_VERSION("ifVersion"),
  VESSEL("vessel"),
  VERSION("version"),
  BERTH("berth"),
  CRANES("cranes"),
  START("start"),
  END("end"),
  NOTE("note"),
  BERTHS("berths"),
  CALLS("calls"),
  ADD_BERTHS("addBerths"),
  REMOVE_BERTHS("removeBerths"),
  ADD_CRANES("addCranes"),
  REMOVE_CRANES("removeCranes"),
  TIME_ZONE("timeZone"),
  FIELDS("fields"),
  IF_BERTHS("ifBerths"),
  IF_CRANES("ifCranes"),
  IF_TIME_ZONE("ifTimeZone"),
  REUSED_BERTHS("reusedBerths"),
  REUSED_CRANES("reusedCranes"),
  /** Any name that is none of these. */
  OTHER("");

  private static final int SLOT_BITS = 7;

  // An open-addressing hash table, keyed by a keyword's first eight bytes, which are unique.
  private static final long[] HEADS = new long[1 << SLOT_BITS];
  private static final JsonKeyword[] WORDS = new JsonKeyword[1 << SLOT_BITS];

  static {
    Arrays.fill(WORDS, OTHER);
    for (JsonKeyword word : EnumSet.complementOf(EnumSet.of(OTHER))) {
      long head = Bytes.getHead(Utf8Text.of(word.spelling).bytes(), 0, word.length);
      int slot = slotOf(head);
      HEADS[slot] = head;
      WORDS[slot] = word;
    }
  }

  private final String spelling;
  private final int length;

  JsonKeyword(String spelling) {
    this.spelling = spelling;
    this.length = spelling.length();
  }

  static JsonKeyword of(String name) {
    Utf8Text text = Utf8Text.of(name);
    return find(text.bytes(), 0, text.length());
  }

  static JsonKeyword find(byte[] json, int from, int length) {
    JsonKeyword word = WORDS[slotOf(Bytes.getHead(json, from, length))];
    return word.length == length
            && (length <= Long.BYTES || Utf8Text.of(word.spelling).isAt(json, from))
        ? word
        : OTHER;
  }

  /** Returns this keyword's bit in a bit set of keywords. */
  int bit() {
    return 1 << ordinal();
  }

  /** Returns the slot of the keyword with these first bytes, or else a free slot. */
  private static int slotOf(long head) {
    int slot = (int) ((head * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    while (HEADS[slot] != head && HEADS[slot] != 0) {
      slot = (slot + 1) % HEADS.length;
    }
    return slot;
  }

  @Override
  public String toString() {
    return spelling;
  }
}
