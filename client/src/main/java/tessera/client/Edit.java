package tessera.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Operations on 1 to 8 boards, which are applied on all of them or on none. Immutable. */
public final class Edit {
  private static final int MAX_BOARDS = 8;
  private static final int MAX_CHARS = 256 << 10;
  private static final Pattern NEGATIVE_VERSION = Pattern.compile("\"ifVersion\"\\s*:\\s*-");

  private static final Pattern VERSION = Pattern.compile("\"ifVersion\"\\s*:\\s*([0-9]{1,18})");
  private static final long ANY_SEQ = -1;

  /** What a revert has in place of operations, which its server works out. */
  record Revert(long toSeq, boolean force) {}

  private final List<String> boards;
  private final String members;
  private final long ifSeq;
  private final Map<String, String> eras;
  private final @Nullable Revert revert;

  private Edit(
      List<String> boards,
      String members,
      long ifSeq,
      Map<String, String> eras,
      @Nullable Revert revert) {
    if (boards.size() > 1 && ifSeq != ANY_SEQ) {
      throw new IllegalArgumentException("only an edit of one board can have ifSeq");
    }
    if (boards.size() > MAX_BOARDS || members.length() > MAX_CHARS) {
      throw new IllegalArgumentException("an edit takes up to 8 boards and 256 KiB");
    }
    this.boards = boards;
    this.members = members;
    this.ifSeq = ifSeq;
    this.eras = eras;
    this.revert = revert;
  }

  /** The edit that {@link Session#revert} sends. */
  public static Edit revert(String board, long toSeq, long ifSeq, boolean force) {
    return new Edit(
            List.of(board), member(board, "[]"), ANY_SEQ, Map.of(), new Revert(toSeq, force))
        .ifSeq(ifSeq);
  }

  /**
   * An edit of one board.
   *
   * @param opsJson a JSON array of the operations of the board's application
   */
  public static Edit on(String board, String opsJson) {
    return new Edit(List.of(board), member(board, opsJson), ANY_SEQ, Map.of(), null);
  }

  /** This edit, with operations on one more board. */
  public Edit and(String board, String opsJson) {
    if (boards.contains(board)) {
      throw new IllegalArgumentException("an edit names each board once: " + board);
    }
    List<String> all = Stream.concat(boards.stream(), Stream.of(board)).sorted().toList();
    return new Edit(all, members + ',' + member(board, opsJson), ifSeq, eras, revert);
  }

  /**
   * This edit of one board, rejected as {@code changed} unless the board is at that {@code seq}.
   */
  public Edit ifSeq(long seq) {
    if (seq < 0) {
      throw new IllegalArgumentException("a seq is 0 or more");
    }
    return new Edit(boards, members, seq, eras, revert);
  }

  /**
   * This edit, whose versions and {@code ifSeq} on that board are of this era, as a snapshot or a
   * diff gives it. A session knows the era of the numbers that it has handed out itself, so this is
   * for those that were stored, or come from another session.
   */
  public Edit seenIn(String board, String era) {
    var all = new HashMap<>(eras);
    all.put(board, Json.eraId(era));
    return new Edit(boards, members, ifSeq, Map.copyOf(all), revert);
  }

  /** Returns the era that the user has named for the board, or an empty string. */
  String eraOn(String board) {
    return eras.getOrDefault(board, "");
  }

  boolean hasIfSeq() {
    return ifSeq != ANY_SEQ;
  }

  boolean isRevert() {
    return revert != null;
  }

  /** The seqs and versions that it names, on any of its boards. */
  List<Long> numbers() {
    return LongStream.concat(
            LongStream.of(ifSeq, revert == null ? ANY_SEQ : revert.toSeq()),
            VERSION.matcher(members).results().mapToLong(it -> Long.parseLong(it.group(1))))
        .filter(it -> it >= 0)
        .boxed()
        .toList();
  }

  /** The fields that say what it does, each after a comma. */
  String fields() {
    String guard = hasIfSeq() ? ",\"ifSeq\":" + ifSeq : "";
    return revert == null
        ? guard + ",\"boards\":{" + members + '}'
        : guard + ",\"toSeq\":" + revert.toSeq() + ",\"force\":" + revert.force();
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
    return boards.size() == 1 && revert == null && !NEGATIVE_VERSION.matcher(members).find();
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
