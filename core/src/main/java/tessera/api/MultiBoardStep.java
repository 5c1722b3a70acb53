package tessera.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * A request from one board to another in the protocol for multi-board edits and reads. Clients
 * never send these. Any of them may be lost, delayed or duplicated.
 *
 * <p>A <em>vote</em> is a timestamp from the voting board's logical clock. After an accepted loss a
 * board may issue the same one again, and two eras of a decider may end one edit differently. So a
 * hold is identified by its vote, its edit, and the {@link Eras} of its voter and its decider. Logs
 * of disk format 10 and earlier name no eras.
 *
 * <p>A board that does not know an edit may apply a different one of the same name. So a step whose
 * answer says whether a part is applied carries the whole edit's {@link Fingerprint}.
 */
public sealed interface MultiBoardStep extends Request {
  /**
   * Stands for the {@code seq} of a committed part that an accepted loss has taken from its board.
   */
  long NO_SEQ = -1;

  /** Returns the board that receives the request. */
  String board();

  /** Returns the eras of the hold that the request is about, if it is about one. */
  default @Nullable Eras eras() {
    return null;
  }

  void write(Encoder out);

  /** Moves to the edit's id in an encoded step, or returns false if its kind has none. */
  static boolean seekId(Decoder in) {
    int kind = in.int31();
    in.skipBytes();
    return kind != 2 && kind != 3 && kind != 13 && kind != 20;
  }

  static MultiBoardStep read(Decoder in) {
    int kind = in.int31();
    String board = in.string();
    return switch (kind) {
      case 0, 9, 21 ->
          new Ask(
              board,
              EditId.read(in),
              in.number(),
              in.list(Decoder::string),
              in.number(),
              in.bytes(),
              kind != 0 ? Eras.read(in) : null,
              kind != 0 ? in.fixed64() : Fingerprint.NONE,
              kind == 21 ? EraMark.read(in) : null);
      case 1 -> new Fence(board, EditId.read(in));
      case 2 -> new Commit(board, in.number(), in.number());
      case 3 -> new Release(board, in.number());
      case 4, 12 ->
          new Remind(
              board,
              EditId.read(in),
              in.number(),
              in.string(),
              in.number(),
              in.number(),
              in.number(),
              kind == 12 ? Eras.read(in) : Eras.FIRST,
              kind == 12 ? in.fixed64() : Fingerprint.NONE);
      case 5, 10 ->
          new Commit(
              board,
              EditId.read(in),
              in.number(),
              in.number(),
              kind == 10 ? Eras.read(in) : null,
              kind == 10 ? in.fixed64() : Fingerprint.NONE);
      case 6, 11 ->
          new Release(
              board,
              EditId.read(in),
              in.number(),
              in.number(),
              kind == 11 ? Eras.read(in) : Eras.FIRST);
      case 15 -> new Revoke(board, EditId.read(in), in.number(), Eras.read(in));
      case 13 -> new Tally(board, in.string());
      case 7, 14 ->
          new Inquire(board, EditId.read(in), kind == 14 ? in.fixed64() : Fingerprint.NONE);
      case 8 -> new Verify(board, EditId.read(in), in.fixed64(), in.number());
      case 16 -> new LookUp(board, EditId.read(in), in.fixed64());
      case 20 -> new HandOver(board, in.list(HandOver.Move::read));
      default -> throw new MalformedException("unknown step " + kind);
    };
  }

  /**
   * Asks a board to hold its part. The answer is {@link Answer.Voted} or {@link Answer.Rejected}.
   *
   * @param boards all of the edit's boards, the decider first
   * @param deciderView the decider's view when it asked
   * @param eras has the decider's. It is null only in a log of disk format 10 or earlier
   * @param fingerprint that of the whole edit
   * @param seen as in {@link Request.Part}. The voter checks it, and does not log it
   */
  record Ask(
      String board,
      EditId id,
      long atMillis,
      List<String> boards,
      long deciderView,
      byte[] opsJson,
      @Nullable Eras eras,
      long fingerprint,
      @Nullable EraMark seen)
      implements MultiBoardStep {
    public Ask(
        String board,
        EditId id,
        long atMillis,
        List<String> boards,
        long deciderView,
        byte[] opsJson,
        @Nullable Eras eras,
        long fingerprint) {
      this(board, id, atMillis, boards, deciderView, opsJson, eras, fingerprint, null);
    }

    public Ask(
        String board,
        EditId id,
        long atMillis,
        List<String> boards,
        long deciderView,
        byte[] opsJson) {
      this(board, id, atMillis, boards, deciderView, opsJson, null, Fingerprint.NONE);
    }

    public Ask asLogged() {
      return seen == null
          ? this
          : new Ask(board, id, atMillis, boards, deciderView, opsJson, eras, fingerprint);
    }

    @Override
    public void write(Encoder out) {
      id.write(out.number(eras == null ? 0 : seen == null ? 9 : 21).string(board));
      out.number(atMillis)
          .list(boards, (name, to) -> to.string(name))
          .number(deciderView)
          .bytes(opsJson);
      if (eras != null) {
        eras.write(out);
        out.fixed64(fingerprint);
        if (seen != null) {
          seen.write(out);
        }
      }
    }
  }

  /** Asks for a position in the order of multi-board edits, for a read. The answer is a vote. */
  record Fence(String board, EditId id) implements MultiBoardStep {
    @Override
    public void write(Encoder out) {
      id.write(out.number(1).string(board));
    }
  }

  /**
   * Gives a hold its final timestamp. The answer comes once the hold reaches the head of the
   * board's queue: {@link Answer.Reached} with the edit's {@code seq}, or {@link Answer.Found} for
   * a fence. If the board has neither the hold nor its {@code seq}, it gives {@link #NO_SEQ}.
   *
   * @param id null only in a log of disk format 7 or earlier
   * @param eras those of all the edit's boards. It is null for a fence, for a ratification that no
   *     voter has vouched for, and for a decision of disk format 10 or earlier
   * @param fingerprint {@link Fingerprint#NONE} if there are no eras
   */
  record Commit(
      String board,
      @Nullable EditId id,
      long vote,
      long timestamp,
      @Nullable Eras eras,
      long fingerprint)
      implements MultiBoardStep {
    public Commit(String board, @Nullable EditId id, long vote, long timestamp) {
      this(board, id, vote, timestamp, null, Fingerprint.NONE);
    }

    public Commit(String board, long vote, long timestamp) {
      this(board, null, vote, timestamp);
    }

    /** Whether it commits a read's fence. Only the id of a read has no subject. */
    public boolean asksForCopy() {
      return eras == null && id != null && id.subject().isEmpty();
    }

    @Override
    public void write(Encoder out) {
      out.number(id == null ? 2 : eras == null ? 5 : 10).string(board);
      if (id != null) {
        id.write(out);
      }
      out.number(vote).number(timestamp);
      if (eras != null) {
        eras.write(out);
        out.fixed64(fingerprint);
      }
    }
  }

  /**
   * Releases a hold, because it is not needed or because its {@code seq} has been recorded.
   *
   * @param id null only in a log of disk format 7 or earlier
   * @param settled what the edit's client has settled, or 0 if that is not known
   */
  record Release(String board, @Nullable EditId id, long vote, long settled, Eras eras)
      implements MultiBoardStep {
    public Release(String board, @Nullable EditId id, long vote, long settled) {
      this(board, id, vote, settled, Eras.FIRST);
    }

    public Release(String board, long vote) {
      this(board, null, vote, 0);
    }

    @Override
    public void write(Encoder out) {
      if (id == null) {
        out.number(3).string(board).number(vote);
      } else if (eras.equals(Eras.FIRST)) {
        id.write(out.number(6).string(board));
        out.number(vote).number(settled);
      } else {
        id.write(out.number(11).string(board));
        eras.write(out.number(vote).number(settled));
      }
    }
  }

  /**
   * Drops a hold unless it is committed, for a decision that an accepted loss has found unratified.
   * The answer is the {@link Answer.Verdict} by which it is committed, and otherwise {@link
   * Answer.Verdict#RELEASE}. The decider sends it to the voter, and after a release to itself.
   */
  record Revoke(String board, EditId id, long vote, Eras eras) implements MultiBoardStep {
    @Override
    public void write(Encoder out) {
      id.write(out.number(15).string(board));
      eras.write(out.number(vote));
    }
  }

  /**
   * Asks a voter whether an edit is committed there. The answer is {@link Answer.Reached} if it is,
   * {@link #SETTLED} if it may have been, {@link Answer.Verdict#WAIT} if it is held and undecided,
   * and otherwise {@link Answer.Verdict#RELEASE}. It changes nothing.
   */
  record Inquire(String board, EditId id, long fingerprint) implements MultiBoardStep {
    /** The edit's client has settled it. An earlier release takes this for "committed". */
    public static final Answer SETTLED = new Answer.Reached(NO_SEQ);

    @Override
    public void write(Encoder out) {
      boolean fitsShortForm = fingerprint == Fingerprint.NONE;
      id.write(out.number(fitsShortForm ? 7 : 14).string(board));
      if (!fitsShortForm) {
        out.fixed64(fingerprint);
      }
    }
  }

  /**
   * Asks a voter whether it still has the part that it applied at this {@code seq}. The answer is
   * {@link Answer.Reached} if it does, and {@link Answer.Invalid} if an accepted loss may have
   * taken the part. It changes nothing, and is never logged.
   */
  record Verify(String board, EditId id, long fingerprint, long seq) implements MultiBoardStep {
    @Override
    public void write(Encoder out) {
      id.write(out.number(8).string(board));
      out.fixed64(fingerprint).number(seq);
    }
  }

  /**
   * Asks a board for an edit's outcome, for an attempt that cannot itself be made. The answer is
   * that outcome, a refusal, or {@link Answer.Verdict#RELEASE} if the board has none to give. It
   * changes nothing, and is never logged.
   */
  record LookUp(String board, EditId id, long fingerprint) implements MultiBoardStep {
    @Override
    public void write(Encoder out) {
      id.write(out.number(16).string(board));
      out.fixed64(fingerprint);
    }
  }

  /**
   * Gives a voter the outcomes of its edits, from a board that is being deleted. The answer is
   * {@link Answer.Reached}.
   */
  record HandOver(String board, List<Move> moves) implements MultiBoardStep {
    /** A confirmed multi-board edit. */
    public record Move(EditId id, long atMillis, long fingerprint, Answer.Confirmed outcome) {
      private static Move read(Decoder in) {
        EditId id = EditId.read(in);
        long atMillis = in.number();
        long fingerprint = in.fixed64();
        if (AnswerCodec.read(in) instanceof Answer.Confirmed outcome) {
          return new Move(id, atMillis, fingerprint, outcome);
        }
        throw new MalformedException("not a confirmation");
      }

      private void write(Encoder out) {
        id.write(out);
        AnswerCodec.write(outcome, out.number(atMillis).fixed64(fingerprint));
      }
    }

    @Override
    public void write(Encoder out) {
      out.number(20).string(board).list(moves, Move::write);
    }
  }

  /**
   * Asks what a board has applied together with another, for the list of {@link HalfMove}s. The
   * answer is a {@link Report.Tally}. It changes nothing, and is never logged.
   */
  record Tally(String board, String partner) implements MultiBoardStep {
    /** Asks for the partners' names instead. */
    public static final String ALL = "";

    @Override
    public void write(Encoder out) {
      out.number(13).string(board).string(partner);
    }
  }

  /**
   * Resends a vote, or the resulting {@code seq}, to the decider. The answer is an {@link
   * Answer.Verdict}.
   *
   * @param seq 0 while the voter does not know the outcome, or {@link #NO_SEQ}
   * @param patientInView the voter can wait if no member of the decider has failed since this view;
   *     0 if it cannot wait
   * @param fingerprint that of the edit that asked for the vote
   */
  record Remind(
      String board,
      EditId id,
      long atMillis,
      String voter,
      long vote,
      long seq,
      long patientInView,
      Eras eras,
      long fingerprint)
      implements MultiBoardStep {
    public Remind(
        String board,
        EditId id,
        long atMillis,
        String voter,
        long vote,
        long seq,
        long patientInView) {
      this(board, id, atMillis, voter, vote, seq, patientInView, Eras.FIRST, Fingerprint.NONE);
    }

    @Override
    public void write(Encoder out) {
      boolean fitsShortForm = eras.equals(Eras.FIRST) && fingerprint == Fingerprint.NONE;
      id.write(out.number(fitsShortForm ? 4 : 12).string(board));
      out.number(atMillis).string(voter).number(vote).number(seq).number(patientInView);
      if (!fitsShortForm) {
        eras.write(out);
        out.fixed64(fingerprint);
      }
    }
  }
}
