package tessera.api;

import java.util.List;
import java.util.OptionalLong;
import tessera.base.Address;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/** A request made by a backup or a restore. Each is idempotent, and can be sent to any server. */
public sealed interface BackupRequest extends Request {
  /** Returns the board that the request concerns, or an empty string if there is none. */
  String board();

  void write(Encoder out);

  static BackupRequest read(Decoder in) {
    int kind = in.int31();
    return switch (kind) {
      case 0 -> new ListBoards(in.string(), false);
      case 1 -> new Copy(in.string());
      case 2 -> new Mark(in.string());
      case 3 -> new Tail(in.string(), in.number(), in.int31());
      case 4 -> new Enter(BoardSpec.read(in), in.fixed64());
      case 5 -> new Load(in.string(), in.fixed64(), in.int31(), in.bytes());
      case 6 -> new Open(in.string(), in.fixed64());
      case 7 -> new Load(in.string(), in.fixed64(), in.int31(), in.bytes(), in.int31());
      case 8 -> new ListBoards(in.string(), true);
      case 9 -> new Retire(in.list(Decoder::string));
      case 10 -> new Enter(BoardSpec.read(in), in.fixed64(), in.int31());
      case 11 -> new Retain(in.string(), in.int31());
      case 12 -> new ReadHistory(in.string(), in.number(), in.int31());
      case 13 -> new LoadHistory(in.string(), in.fixed64(), in.number(), in.bytes());
      case 14 -> new Trace(in.string());
      case 15 -> new ListServers();
      case 16 -> new Probe(in.list(Address::read));
      case 17, 37 -> new Succeed(in.fixed64(), in.flag(), in.list(Address::read), kind == 37);
      default -> throw new MalformedException("unknown archival request " + kind);
    };
  }

  /** A backup's read of one board. */
  sealed interface Export extends BackupRequest {
    /** Returns the read by which a board that can only be read serves this request. */
    default Request.Read asRead() {
      return new Request.Read(board(), OptionalLong.empty());
    }

    /** Converts the answer to {@link #asRead}. No client resends an edit to such a board. */
    default Answer answerFrom(Answer read) {
      if (!(read instanceof Answer.Found found) || this instanceof Copy) {
        return read;
      }
      Event.Snapshot last = found.snapshot();
      return this instanceof Tail
          ? new Answer.Reached(last.seq())
          : new Answer.Marked(
              last.seq(), last.hash(), new DedupWatermarks(0, List.of(), List.of()));
    }
  }

  /** Stands for a {@link Request.Retention}, as which the server that takes it passes it on. */
  record Retain(String board, int days) implements BackupRequest {
    public Retain {
      if (days < 0 || days > Request.Retention.MAX_DAYS) {
        throw new MalformedException("no board keeps its history for " + days + " days");
      }
    }

    public Request.Retention asRetention() {
      return new Request.Retention(board, days);
    }

    @Override
    public void write(Encoder out) {
      out.number(11).string(board).number(days);
    }
  }

  /** Stands for a {@link Request.History} likewise. Its answer has the edits' times. */
  record ReadHistory(String board, long after, int limit) implements BackupRequest {
    public static final int MAX_EDITS = 1_000;

    public ReadHistory {
      if (after < 0 || limit < 1) {
        throw new MalformedException("no history has such a page");
      }
    }

    public PastRequest.WithBases asPage() {
      return new PastRequest.WithBases(board, after, Math.min(limit, MAX_EDITS));
    }

    @Override
    public void write(Encoder out) {
      out.number(12).string(board).number(after).number(limit);
    }
  }

  /** A restore's message to one board, which takes effect in the board's order. */
  sealed interface Import extends BackupRequest {
    /** Returns the id that distinguishes this restore from all others. */
    long origin();
  }

  /**
   * A linearizable read of the next {@link Answer.Listing}, by name.
   *
   * @param isOfRetired whether it lists the retired names instead. Its boards are then those of
   *     them that are only written off
   */
  record ListBoards(String after, boolean isOfRetired) implements BackupRequest {

    public ListBoards(String after) {
      this(after, false);
    }

    @Override
    public String board() {
      return "";
    }

    @Override
    public void write(Encoder out) {
      out.number(isOfRetired ? 8 : 0).string(after);
    }
  }

  /**
   * A default read. The answer is {@link Answer.Found}. If a user's app cannot restore the board's
   * JSON, the state is given in another form, from which the app can rebuild it.
   */
  record Copy(String board) implements Export {
    @Override
    public void write(Encoder out) {
      out.number(1).string(board);
    }
  }

  /** A default read without the state. The answer is {@link Answer.Marked}. */
  record Mark(String board) implements Export {
    /**
     * The answer to a command that is older than the cluster's format. It would leave out what is
     * new in a board, and call the file whole. Every backup marks its boards.
     */
    public static final Answer COMMAND_TOO_OLD =
        new Answer.Invalid(
            Answer.Invalid.Reason.MALFORMED,
            "this backup command is too old for these servers: use the one of their release");

    @Override
    public void write(Encoder out) {
      out.number(2).string(board);
    }
  }

  /** A default read of where the state comes from. The answer is a {@link Report.Provenance}. */
  record Trace(String board) implements Export {
    /** A board that can only be read has no eras, but its content never changes. */
    @Override
    public Answer answerFrom(Answer read) {
      if (!(read instanceof Answer.Found found)) {
        return read;
      }
      Event.Snapshot last = found.snapshot();
      return new Report.Provenance(0, last.seq(), StateDigest.of(last.stateJson()), 0);
    }

    @Override
    public void write(Encoder out) {
      out.number(14).string(board);
    }
  }

  /** Stands for a {@link Command.ListServers}. */
  record ListServers() implements BackupRequest {
    @Override
    public String board() {
      return "";
    }

    @Override
    public void write(Encoder out) {
      out.number(15);
    }
  }

  /**
   * Reads the first page of {@code count} applied edits. The answer is {@link Answer.Edits}. If
   * {@code after} is 0 and the board starts above that, it is {@link Answer.Reached} with the
   * start.
   */
  record Tail(String board, long after, int count) implements Export {
    @Override
    public void write(Encoder out) {
      out.number(3).string(board).number(after).number(count);
    }
  }

  /**
   * Has the server that takes it call these addresses, even before it has a cluster. The answer is
   * an {@link Answer.Batch} with the {@link Report.Introduction} of each server there that is in
   * another cluster, and is not fenced by this one.
   */
  record Probe(List<Address> addresses) implements BackupRequest {
    public static final int MAX_ADDRESSES = 32;

    public Probe {
      if (addresses.size() > MAX_ADDRESSES) {
        throw new MalformedException("a probe has too many addresses");
      }
    }

    @Override
    public String board() {
      return "";
    }

    @Override
    public void write(Encoder out) {
      out.number(16).list(addresses, Address::write);
    }
  }

  /**
   * Records the cluster's {@link Succession}, and where the servers of its source ran. The answer
   * is {@link Answer.Created}, which is not fresh if this cluster does not come from that source.
   */
  record Succeed(long source, boolean replaces, List<Address> servers, boolean isTrial)
      implements BackupRequest {
    public Succeed(long source, boolean replaces, List<Address> servers) {
      this(source, replaces, servers, false);
    }

    @Override
    public String board() {
      return "";
    }

    @Override
    public void write(Encoder out) {
      out.number(isTrial ? 37 : 17).fixed64(source).flag(replaces).list(servers, Address::write);
    }
  }

  /**
   * Founds a board that waits for its state to be uploaded. The answer is {@link Answer.Created}.
   *
   * @param heapBytes the heap that the board will take, or 0 if that is not known
   */
  record Enter(BoardSpec spec, long origin, int heapBytes) implements BackupRequest {
    public Enter(BoardSpec spec, long origin) {
      this(spec, origin, 0);
    }

    @Override
    public String board() {
      return spec.name();
    }

    @Override
    public void write(Encoder out) {
      spec.write(out.number(heapBytes == 0 ? 4 : 10));
      out.fixed64(origin);
      if (heapBytes != 0) {
        out.number(heapBytes);
      }
    }
  }

  /**
   * Retires the names of the old cluster's deleted boards. The answer is {@link Answer.Created}.
   */
  record Retire(List<String> names) implements BackupRequest {
    @Override
    public String board() {
      return "";
    }

    @Override
    public void write(Encoder out) {
      out.number(9).list(names, (name, to) -> to.string(name));
    }
  }

  /**
   * Appends a piece of the board's {@link RestoreImage}, if it is the next one. The answer is
   * {@link Answer.Reached} with the number of bytes received, or {@link Answer.Created} if the
   * board is already open.
   *
   * @param heapBytes the heap that the board will take, which its servers reserve with the first
   *     piece. It is 0 if it is not known, as in logs of disk format 7 and earlier
   */
  record Load(String board, long origin, int offset, byte[] piece, int heapBytes)
      implements Import {
    public Load(String board, long origin, int offset, byte[] piece) {
      this(board, origin, offset, piece, 0);
    }

    @Override
    public void write(Encoder out) {
      out.number(heapBytes == 0 ? 5 : 7).string(board).fixed64(origin).number(offset).bytes(piece);
      if (heapBytes != 0) {
        out.number(heapBytes);
      }
    }
  }

  /**
   * Appends a piece of the board's length-prefixed {@link HistoryItem}s, if it is the next one. The
   * answers are those of a {@link Load}.
   */
  record LoadHistory(String board, long origin, long offset, byte[] piece) implements Import {
    @Override
    public void write(Encoder out) {
      out.number(13).string(board).fixed64(origin).number(offset).bytes(piece);
    }
  }

  /** Creates the board from the uploaded image. The answer is {@link Answer.Created}. */
  record Open(String board, long origin) implements Import {
    @Override
    public void write(Encoder out) {
      out.number(6).string(board).fixed64(origin);
    }
  }
}
