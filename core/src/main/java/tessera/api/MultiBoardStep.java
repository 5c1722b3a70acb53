package tessera.api;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * What one board asks of another on behalf of a multi-board edit or read. Clients never send these.
 * Any of them may be lost, late or repeated.
 *
 * <p>A <em>vote</em> is a timestamp of the voting board's logical clock. It is never given twice,
 * so it also names the hold that was made for it.
 */
public sealed interface MultiBoardStep extends Request {
  /** The board that is asked. */
  String board();

  void write(Encoder out);

  static MultiBoardStep read(Decoder in) {
    int kind = in.int31();
    String board = in.string();
    return switch (kind) {
      case 0 ->
          new Ask(
              board,
              EditId.read(in),
              in.number(),
              in.list(Decoder::string),
              in.number(),
              in.bytes());
      case 1 -> new Fence(board, EditId.read(in));
      case 2 -> new Commit(board, in.number(), in.number());
      case 3 -> new Release(board, in.number());
      case 4 ->
          new Remind(
              board,
              EditId.read(in),
              in.number(),
              in.string(),
              in.number(),
              in.number(),
              in.number());
      default -> throw new MalformedException("unknown step " + kind);
    };
  }

  /**
   * Asks a board to hold its part. The answer is {@link Answer.Voted} or {@link Answer.Rejected}.
   *
   * @param boards all of the edit's boards, the decider first
   * @param deciderView the decider's view when it asked
   */
  record Ask(
      String board, EditId id, long atMillis, List<String> boards, long deciderView, byte[] opsJson)
      implements MultiBoardStep {
    @Override
    public void write(Encoder out) {
      id.write(out.number(0).string(board));
      out.number(atMillis)
          .list(boards, (name, to) -> to.string(name))
          .number(deciderView)
          .bytes(opsJson);
    }
  }

  /** Asks for a place among the multi-board edits, for a read. The answer is a vote. */
  record Fence(String board, EditId id) implements MultiBoardStep {
    @Override
    public void write(Encoder out) {
      id.write(out.number(1).string(board));
    }
  }

  /**
   * Gives a hold its final timestamp. The answer comes when its turn does: {@link Answer.Reached}
   * with the edit's {@code seq}, or for a fence {@link Answer.Found}.
   */
  record Commit(String board, long vote, long timestamp) implements MultiBoardStep {
    @Override
    public void write(Encoder out) {
      out.number(2).string(board).number(vote).number(timestamp);
    }
  }

  /** The hold is not wanted, or its {@code seq} has been recorded. */
  record Release(String board, long vote) implements MultiBoardStep {
    @Override
    public void write(Encoder out) {
      out.number(3).string(board).number(vote);
    }
  }

  /**
   * Repeats a vote, or the {@code seq} that came of it, to the decider. The answer is an {@link
   * Answer.Verdict}.
   *
   * @param seq 0 while the voter has not heard the outcome
   * @param patientInView the voter can wait if the decider is still in this view; 0 if it cannot
   */
  record Remind(
      String board, EditId id, long atMillis, String voter, long vote, long seq, long patientInView)
      implements MultiBoardStep {
    @Override
    public void write(Encoder out) {
      id.write(out.number(4).string(board));
      out.number(atMillis).string(voter).number(vote).number(seq).number(patientInView);
    }
  }
}
