package tessera.client;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Operations on 1 to 8 boards, which are applied on all of them or on none. Immutable. */
public final class Edit {
  private static final int MAX_BOARDS = 8;
  private static final int MAX_CHARS = 256 << 10;
  private static final Pattern NEGATIVE_VERSION = Pattern.compile("\"ifVersion\"\\s*:\\s*-");

  private final List<String> boards;
  private final String members;

  /** The field {@code ifSeq} with its comma, or empty. */
  private final String guard;

  private Edit(List<String> boards, String members, String guard) {
    if (boards.size() > 1 && !guard.isEmpty()) {
      throw new IllegalArgumentException("only an edit of one board can have ifSeq");
    }
    if (boards.size() > MAX_BOARDS || members.length() > MAX_CHARS) {
      throw new IllegalArgumentException("an edit takes up to 8 boards and 256 KiB");
    }
    this.boards = boards;
    this.members = members;
    this.guard = guard;
  }

  /**
   * An edit of one board.
   *
   * @param opsJson a JSON array of the operations of the board's application
   */
  public static Edit on(String board, String opsJson) {
    return new Edit(List.of(board), member(board, opsJson), "");
  }

  /** This edit, with operations on one more board. */
  public Edit and(String board, String opsJson) {
    if (boards.contains(board)) {
      throw new IllegalArgumentException("an edit names each board once: " + board);
    }
    List<String> all = Stream.concat(boards.stream(), Stream.of(board)).sorted().toList();
    return new Edit(all, members + ',' + member(board, opsJson), guard);
  }

  /**
   * This edit of one board, rejected as {@code changed} unless the board is at that {@code seq}.
   */
  public Edit ifSeq(long seq) {
    if (seq < 0) {
      throw new IllegalArgumentException("a seq is 0 or more");
    }
    return new Edit(boards, members, ",\"ifSeq\":" + seq);
  }

  String guard() {
    return guard;
  }

  /**
   * Returns the boards in name order. The first is the edit's decider, so its sequencer answers
   * soonest.
   */
  public List<String> boards() {
    return boards;
  }

  /** The members of the edit's {@code boards}, as JSON without the braces. */
  String members() {
    return members;
  }

  /**
   * Whether the edit may name a predecessor. A multi-board edit may not, and a negative version
   * would then mean another edit's {@code seq}.
   */
  boolean mayFollow() {
    return boards.size() == 1 && !NEGATIVE_VERSION.matcher(members).find();
  }

  private static String member(String board, String opsJson) {
    return '"' + Json.boardId(board) + "\":" + Json.checked(opsJson, '[');
  }

  /** The edit's {@code boards}, as JSON. */
  @Override
  public String toString() {
    return '{' + members + '}';
  }
}
