package tessera.limit;

/** A client's parsed message. One instance is reused, and its strings are ranges of the message. */
final class Request {
  private static final String SUBJECT = "bench";
  private static final long TYPE = Hash.symbol("type");
  private static final long EDIT = Hash.symbol("edit");
  private static final long WATCH = Hash.symbol("watch");
  private static final long REF = Hash.symbol("ref");
  private static final long CLIENT = Hash.symbol("client");
  private static final long NUMBER = Hash.symbol("n");
  private static final long AT = Hash.symbol("at");
  private static final long SETTLED = Hash.symbol("settled");
  private static final long BOARD = Hash.symbol("board");
  private static final long BOARDS = Hash.symbol("boards");

  private final JsonScanner json = new JsonScanner();
  private final Layout layout;
  private byte[] bytes = {};
  private long type;
  private long number;
  private long clientMillis;
  private long settled;
  private int clientAt;
  private int clientLength;
  private int operationsAt;
  private int operationsLength;
  long reference;
  int board;

  Request(Layout layout) {
    this.layout = layout;
  }

  void parse(byte[] bytes, int at) {
    this.bytes = bytes;
    json.start(bytes, at).expect('{');
    while (json.hasNext('}')) {
      parseField(json.key());
    }
  }

  boolean isEdit() {
    return type == EDIT;
  }

  boolean isWatch() {
    return type == WATCH;
  }

  /** Encodes an edit, whose position the sequencer will fill in. */
  void putSubmission(Bytes to, int connection) {
    int namesLength = clientLength + SUBJECT.length();
    int editLength = Records.NAMES + namesLength + operationsLength;
    Records.begin(to, Records.SUBMISSION, Records.SUBMITTED_EDIT + editLength);
    to.putInt(connection).putLong(reference);
    Records.begin(to, Records.EDIT, editLength).putInt(board).putInt(0);
    to.putLong(number).putLong(settled).putLong(clientMillis);
    to.putByte(namesLength).putByte(clientLength).put(bytes, clientAt, clientLength).put(SUBJECT);
    to.put(bytes, operationsAt, operationsLength);
  }

  private void parseField(long key) {
    if (key == TYPE) {
      type = json.symbol();
    } else if (key == REF) {
      reference = json.number();
    } else if (key == NUMBER) {
      number = json.number();
    } else if (key == AT) {
      clientMillis = json.number();
    } else if (key == SETTLED) {
      settled = json.number();
    } else if (key == CLIENT) {
      json.string();
      clientAt = json.stringAt;
      clientLength = json.stringLength;
    } else if (key == BOARD) {
      board = layout.boardNamed(json.symbol());
    } else if (key == BOARDS) {
      json.expect('{');
      board = layout.boardNamed(json.key());
      operationsAt = json.position;
      json.skipValue();
      operationsLength = json.position - operationsAt;
      json.expect('}');
    } else {
      json.skipValue();
    }
  }
}
