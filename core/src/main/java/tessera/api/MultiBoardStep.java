package tessera.api;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * A request from one board to another in the protocol for multi-board edits and reads. Clients
 * never send these. Any of them may be lost, delayed or duplicated.
 *
 * <p>A <em>vote</em> is a timestamp from the voting board's logical clock. A board never issues the
 * same one twice, so the vote also identifies the hold that was made for it.
 */
public sealed interface MultiBoardStep extends Request {
  /** Returns the board that receives the request. */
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
   * a fence.
   */
  record Commit(String board, long vote, long timestamp) implements MultiBoardStep {
    @Override
    public void write(Encoder out) {
      out.number(2).string(board).number(vote).number(timestamp);
    }
  }

  /** Releases a hold, because it is not needed or because its {@code seq} has been recorded. */
  record Release(String board, long vote) implements MultiBoardStep {
    @Override
    public void write(Encoder out) {
      out.number(3).string(board).number(vote);
    }
  }

  /**
   * Resends a vote, or the resulting {@code seq}, to the decider. The answer is an {@link
   * Answer.Verdict}.
   *
   * @param seq 0 while the voter does not know the outcome
   * @param patientInView the voter can wait if the decider is still in this view; 0 if it cannot
   *     wait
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
