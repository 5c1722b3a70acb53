package tessera.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * A request by which a kept copy's server has an unedited board redo the edits that an accepted
 * loss has taken from it. Only servers send these.
 */
public sealed interface Redo extends Request {
  /** New kinds go last. */
  enum Kind {
    QUERY,
    OFFER,
    MOVE,
    HALF,
    LEAVE_HALVES
  }

  String board();

  void write(Encoder out);

  static Redo read(Decoder in) {
    return switch (in.choice(Kind.values())) {
      case QUERY -> new Query(in.string());
      case OFFER ->
          new Offer(
              in.string(),
              in.number(),
              in.list(EventCodec::readEdit),
              in.number(),
              in.flag() ? new Witness(ServerId.read(in), in.number(), in.int31()) : null);
      case HALF -> new Half(in.string(), EditId.read(in));
      case LEAVE_HALVES -> new LeaveHalves(in.string());
      case MOVE -> new Move(in.string(), EditId.read(in), in.list(RequestCodec::readPart));
    };
  }

  /** Asks for the board's {@link Answer.RedoPoint}. It is invalid if the board has none. */
  record Query(String board) implements Redo {
    @Override
    public void write(Encoder out) {
      out.choice(Kind.QUERY).string(board);
    }
  }

  /** A member of a superseded roster, with that roster's epoch and the size of its majority. */
  record Witness(ServerId server, long epoch, int majority) {}

  /**
   * Offers consecutive edits, as the copy has them. It is answered like a {@link Query}.
   *
   * @param eraSeq as in the {@link Answer.RedoPoint} that the copy was compared with
   * @param safeSeq the copy does not know whether its later edits reached a majority
   * @param witness null if the copy's server was not on the copy's last roster
   */
  record Offer(
      String board, long eraSeq, List<Event.Edit> edits, long safeSeq, @Nullable Witness witness)
      implements Redo {
    @Override
    public void write(Encoder out) {
      out.choice(Kind.OFFER).string(board).number(eraSeq).list(edits, EventCodec::writeEdit);
      out.number(safeSeq).flag(witness != null);
      if (witness != null) {
        witness.server().write(out);
        out.number(witness.epoch()).number(witness.majority());
      }
    }
  }

  /** Has the board redo its part of the next move, since another board already has its own. */
  record Half(String board, EditId id) implements Redo {
    @Override
    public void write(Encoder out) {
      id.write(out.choice(Kind.HALF).string(board));
    }
  }

  /** Tells the board that its half moves are now for an operator to finish or undo. */
  record LeaveHalves(String board) implements Redo {
    @Override
    public void write(Encoder out) {
      out.choice(Kind.LEAVE_HALVES).string(board);
    }
  }

  /** Has the board of the first part decide a move that each of its boards is to redo next. */
  record Move(String board, EditId id, List<Part> parts) implements Redo {
    @Override
    public void write(Encoder out) {
      id.write(out.choice(Kind.MOVE).string(board));
      out.list(parts, RequestCodec::writePart);
    }
  }
}
