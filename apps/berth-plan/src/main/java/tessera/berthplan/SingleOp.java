package tessera.berthplan;

import static tessera.berthplan.Op.Fields.ABSENT;

import java.util.Arrays;
import tessera.app.BadInputException;

/**
 * Reads an edit that is one operation on one call, as nearly every edit is, without allocating. It
 * gives up on anything else, and the {@link Parser} then reads the edit. Its only obligation is
 * that the parser would accept whatever it accepts, with the same result.
 *
 * <p>It works on a copy of the edit, because a pointer from this long-lived object to a new array
 * would make work for the garbage collector.
 */
final class SingleOp {
  static final int MAX_JSON_BYTES = 2 * Limits.MAX_NOTE_BYTES;
  static final int MAX_CRANES = 15;

  private static final int TARGET = JsonKeyword.OP.bit() | JsonKeyword.ID.bit();
  private static final int NEEDED_IN_CALL =
      JsonKeyword.ID.bit()
          | JsonKeyword.BERTH.bit()
          | JsonKeyword.START.bit()
          | JsonKeyword.END.bit();
  private static final int FORBIDDEN_IN_SET = JsonKeyword.ID.bit() | JsonKeyword.VERSION.bit();

  private final byte[] json = new byte[MAX_JSON_BYTES + Long.BYTES];
  private final PlainInput in = new PlainInput(json);

  /** The length of the edit that was read last, or -1 if {@link #json} does not have it. */
  private int knownBytes = -1;

  private boolean books;
  private boolean cancels;

  // What the operation gives. The texts are spans.
  private int id;
  private int vessel;
  private int berth;
  private int note;
  private final int[] cranes = new int[MAX_CRANES];
  private int craneCount;
  private long start;
  private long end;
  private long ifVersion;

  /** Returns false if it gives up. */
  boolean read(byte[] opsJson) {
    knownBytes = -1;
    if (opsJson.length > MAX_JSON_BYTES) {
      return false;
    }
    System.arraycopy(opsJson, 0, json, 0, opsJson.length);
    json[opsJson.length] = 0;
    try {
      in.restartAtList();
      if (!in.hasItem() || !readOp() || in.hasItem() || !in.endsAt(opsJson.length)) {
        return false;
      }
    } catch (BadInputException notPlain) {
      return false;
    }
    knownBytes = in.hasRewritten() ? -1 : opsJson.length;
    return true;
  }

  /** Works like {@link #read}, for a server that asks about one edit several times in a row. */
  boolean readAgain(byte[] opsJson) {
    return (knownBytes == opsJson.length
            && Arrays.equals(json, 0, knownBytes, opsJson, 0, knownBytes))
        || read(opsJson);
  }

  private boolean readOp() {
    vessel = berth = note = craneCount = Span.ABSENT;
    start = end = ifVersion = ABSENT;
    JsonKeyword op = null;
    int given = 0;
    int givenInside = 0;
    in.beginObject();
    for (JsonKeyword field; (field = in.nextField()) != null; ) {
      given |= field.bit();
      switch (field) {
        case OP -> op = in.word();
        case ID -> id = name();
        case IF_VERSION -> ifVersion = in.integer();
        case CALL, SET -> givenInside = readFields();
        default -> givenInside = -1;
      }
      if (givenInside < 0) {
        return false;
      }
    }
    books = op == JsonKeyword.BOOK;
    cancels = op == JsonKeyword.CANCEL;
    if (books) {
      return given == (JsonKeyword.OP.bit() | JsonKeyword.CALL.bit())
          && (givenInside & NEEDED_IN_CALL) == NEEDED_IN_CALL;
    }
    given &= ~JsonKeyword.IF_VERSION.bit();
    return cancels
        ? given == TARGET
        : op == JsonKeyword.AMEND
            && given == (TARGET | JsonKeyword.SET.bit())
            && (givenInside & FORBIDDEN_IN_SET) == 0;
  }

  /** Returns the bits of the fields that were given, or -1 to give up. */
  private int readFields() {
    int given = 0;
    in.beginObject();
    for (JsonKeyword field; given >= 0 && (field = in.nextField()) != null; ) {
      given |= field.bit();
      switch (field) {
        case ID -> id = name();
        case VESSEL -> vessel = in.span(Limits.MAX_NAME_BYTES);
        case BERTH -> berth = name();
        case CRANES -> given = readCranes() ? given : -1;
        case START -> start = in.integer();
        case END -> end = in.integer();
        case NOTE -> note = in.span(Limits.MAX_NOTE_BYTES);
        case VERSION -> in.integer();
        default -> given = -1;
      }
    }
    return given;
  }

  private boolean readCranes() {
    in.beginList();
    for (craneCount = 0; in.hasItem(); craneCount++) {
      int crane = name();
      if (craneCount == MAX_CRANES || hasCrane(crane)) {
        return false;
      }
      cranes[craneCount] = crane;
    }
    return true;
  }

  private boolean hasCrane(int name) {
    for (int i = 0; i < craneCount; i++) {
      if (Span.length(cranes[i]) == Span.length(name)
          && Utf8Text.equal(json, Span.from(cranes[i]), json, Span.from(name), Span.length(name))) {
        return true;
      }
    }
    return false;
  }

  private int name() {
    int name = in.span(Limits.MAX_NAME_BYTES);
    in.require(Span.length(name) > 0);
    return name;
  }

  boolean books() {
    return books;
  }

  boolean cancels() {
    return cancels;
  }

  /** Returns whether it may change the call's window or its equipment. */
  boolean moves() {
    return cancels || start != ABSENT || end != ABSENT || (berth & craneCount) != Span.ABSENT;
  }

  boolean hasText() {
    return (vessel & berth & craneCount & note) != Span.ABSENT;
  }

  /** Returns the version that the call must have, if the operation names one. */
  long ifVersionOr(long otherwise) {
    return ifVersion == ABSENT ? otherwise : ifVersion;
  }

  long startOr(long otherwise) {
    return start == ABSENT ? otherwise : start;
  }

  long endOr(long otherwise) {
    return end == ABSENT ? otherwise : end;
  }

  int slotIn(Calls calls) {
    return calls.find(json, Span.from(id), Span.length(id));
  }

  long idBits() {
    return Sketch.bitsOfId(json, Span.from(id), Span.length(id));
  }

  /**
   * Packs the call that the operation makes of a {@link PackedCall} at the start of the target,
   * without its hash. A booking must be given a blank call.
   */
  void packOver(byte[] old, int call, long version, byte[] target) {
    int value = put(id, target, 0);
    int oldCranes = PackedCall.craneCount(old, call);
    int fields = PackedCall.fieldCount(old, call);
    Bytes.putLong(target, value + PackedCall.VERSION, version);
    Bytes.putShort(
        target, value + PackedCall.CRANE_COUNT, craneCount == Span.ABSENT ? oldCranes : craneCount);
    target[value + PackedCall.FIELD_COUNT] = (byte) fields;

    int oldVessel = PackedCall.vesselOf(old, call);
    int oldBerth = PackedCall.afterName(old, oldVessel);
    int oldCrane = PackedCall.afterName(old, oldBerth);
    int oldField = PackedCall.afterNames(old, oldCrane, oldCranes);
    int oldNote = PackedCall.afterNames(old, oldField, 2 * fields);
    int at = value + PackedCall.TEXTS;
    at =
        vessel == Span.ABSENT
            ? copy(old, oldVessel, oldBerth, target, at)
            : put(vessel, target, at);
    at = berth == Span.ABSENT ? copy(old, oldBerth, oldCrane, target, at) : put(berth, target, at);
    for (int i = 0; i < craneCount; i++) {
      at = put(cranes[i], target, at);
    }
    int keptEnd = note == Span.ABSENT ? PackedCall.endOf(old, call) : oldNote;
    at = copy(old, craneCount == Span.ABSENT ? oldCrane : oldField, keptEnd, target, at);
    if (note != Span.ABSENT) {
      at = copy(note, target, at);
    }
    Bytes.putInt(target, value + PackedCall.VALUE_BYTES, at - value);
  }

  private int put(int name, byte[] target, int at) {
    target[at] = (byte) Span.length(name);
    return copy(name, target, at + 1);
  }

  private int copy(int span, byte[] target, int at) {
    return copy(json, Span.from(span), Span.from(span) + Span.length(span), target, at);
  }

  private static int copy(byte[] source, int from, int to, byte[] target, int at) {
    System.arraycopy(source, from, target, at, to - from);
    return at + to - from;
  }
}
