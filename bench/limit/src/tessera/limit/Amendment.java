package tessera.limit;

/** A parsed operation. One instance is reused, and the note is a range of the original bytes. */
final class Amendment {
  static final long ANY_VERSION = -1;

  private static final int MAX_CRANES = 6;
  private static final long OP = Hash.symbol("op");
  private static final long AMEND = Hash.symbol("amend");
  private static final long ID = Hash.symbol("id");
  private static final long IF_VERSION = Hash.symbol("ifVersion");
  private static final long SET = Hash.symbol("set");
  private static final long CRANES = Hash.symbol("cranes");
  private static final long START = Hash.symbol("start");
  private static final long END = Hash.symbol("end");
  private static final long NOTE = Hash.symbol("note");

  private final JsonScanner json = new JsonScanner();
  final long[] craneSymbols = new long[MAX_CRANES];
  int cranes;
  long idSymbol;
  long ifVersion;
  long start;
  long end;
  byte[] bytes = {};
  int noteAt;
  int noteLength;

  Amendment parse(byte[] bytes, int at) {
    this.bytes = bytes;
    ifVersion = ANY_VERSION;
    json.start(bytes, at).expect('[');
    json.expect('{');
    while (json.hasNext('}')) {
      long key = json.key();
      if (key == OP) {
        if (json.symbol() != AMEND) {
          throw new IllegalArgumentException("the only operation is amend");
        }
      } else if (key == ID) {
        idSymbol = json.symbol();
      } else if (key == IF_VERSION) {
        ifVersion = json.number();
      } else if (key == SET) {
        json.expect('{');
        while (json.hasNext('}')) {
          parseField(json.key());
        }
      } else {
        json.skipValue();
      }
    }
    return this;
  }

  private void parseField(long key) {
    if (key == START) {
      start = json.number();
    } else if (key == END) {
      end = json.number();
    } else if (key == NOTE) {
      json.string();
      noteAt = json.stringAt;
      noteLength = json.stringLength;
    } else if (key == CRANES) {
      json.expect('[');
      for (cranes = 0; json.hasNext(']'); cranes++) {
        craneSymbols[cranes] = json.symbol();
      }
    } else {
      json.skipValue();
    }
  }
}
