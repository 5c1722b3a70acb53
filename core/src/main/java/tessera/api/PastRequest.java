package tessera.api;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * A question about one board's past. It needs {@link tessera.base.Formats#BASES}. A state is
 * answered with an {@link Answer.Past}, and a page with {@link Answer.Edits}.
 */
public sealed interface PastRequest extends Request {
  /** Stands for a bound that was not given. */
  long OPEN = -1;

  String board();

  void write(Encoder out);

  static PastRequest read(Decoder in) {
    int kind = in.int31();
    String board = in.string();
    return switch (kind) {
      case 0 -> new AtSeq(board, in.number());
      case 1 -> new AsOf(board, in.number());
      case 2 -> new Oldest(board, in.number());
      case 3 -> new Present(board);
      case 4 -> new Reach(board);
      case 5 -> new WithBases(board, in.number(), in.int31());
      case 6 ->
          new Filter(
              board,
              in.number(),
              in.int31(),
              in.number(),
              in.number(),
              in.string(),
              in.string(),
              in.flag(),
              null);
      default -> throw new MalformedException("unknown question about the past " + kind);
    };
  }

  /** The state at a {@code seq}. */
  record AtSeq(String board, long seq) implements PastRequest {
    public AtSeq {
      if (seq < 0) {
        throw new MalformedException("no board has such a seq");
      }
    }

    @Override
    public void write(Encoder out) {
      out.number(0).string(board).number(seq);
    }
  }

  /** The state after the last edit whose time is at most this. */
  record AsOf(String board, long millis) implements PastRequest {
    @Override
    public void write(Encoder out) {
      out.number(1).string(board).number(millis);
    }
  }

  /** The oldest state from this {@code seq} on that the replica keeps. It may be the present. */
  record Oldest(String board, long fromSeq) implements PastRequest {
    @Override
    public void write(Encoder out) {
      out.number(2).string(board).number(fromSeq);
    }
  }

  /** The state as a default read gives it. */
  record Present(String board) implements PastRequest {
    @Override
    public void write(Encoder out) {
      out.number(3).string(board);
    }
  }

  /** Works like a {@link Request.Retention} that sets nothing, and adds the oldest state's seq. */
  record Reach(String board) implements PastRequest {
    public Request.Retention asRetention() {
      return new Request.Retention(board, 0);
    }

    @Override
    public void write(Encoder out) {
      out.number(4).string(board);
    }
  }

  /** Works like a {@link Request.History}, and adds the edits' bases for a backup. */
  record WithBases(String board, long after, int limit) implements PastRequest {
    public Request.History asHistory() {
      return new Request.History(board, after, limit);
    }

    @Override
    public void write(Encoder out) {
      out.number(5).string(board).number(after).number(limit);
    }
  }

  /**
   * Up to {@code limit} edits that meet all the conditions.
   *
   * @param after it is {@link #OPEN} to begin with the oldest edit that is kept
   * @param sinceMillis the lowest time, or {@link #OPEN}
   * @param untilMillis the highest time, or {@link #OPEN}
   * @param subject empty for any
   * @param item empty for any
   * @param isMovesOnly whether an edit must have other boards
   * @param era that of {@code after}, as in a {@link Request.Read}
   */
  record Filter(
      String board,
      long after,
      int limit,
      long sinceMillis,
      long untilMillis,
      String subject,
      String item,
      boolean isMovesOnly,
      @Nullable EraId era)
      implements PastRequest {
    /** One request examines no more edits than this. */
    public static final int MAX_EXAMINED = 100_000;

    public Filter {
      if (after < OPEN || limit < 1) {
        throw new MalformedException("no history has such a page");
      }
    }

    @Override
    public void write(Encoder out) {
      out.number(6).string(board).number(after).number(limit);
      out.number(sinceMillis).number(untilMillis).string(subject).string(item).flag(isMovesOnly);
    }
  }
}
