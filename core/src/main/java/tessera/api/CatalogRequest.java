package tessera.api;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.base.Decoder;
import tessera.base.Encoder;

/** A request about boards' labels and deletion. Only a cluster of format 13 or later has these. */
public sealed interface CatalogRequest extends Request {
  /** New kinds go last. */
  enum Kind {
    READ_MARKS,
    SET_MARKS,
    RELABEL,
    SET_DELETED,
    ASK_DELETION_AGE
  }

  void write(Encoder out);

  /** Whether it leaves everything as it is, so that it may be refused after it was served. */
  default boolean onlyReads() {
    return true;
  }

  static CatalogRequest read(Decoder in) {
    return switch (in.choice(Kind.values())) {
      case READ_MARKS -> new ReadMarks(in.string());
      case SET_MARKS -> new SetMarks(in.string(), BoardMarks.read(in));
      case RELABEL -> new Relabel(in.string(), BoardMarks.readLabels(in), in.list(Decoder::string));
      case SET_DELETED -> new SetDeleted(in.string(), in.flag(), in.flag());
      case ASK_DELETION_AGE -> new AskDeletionAge(in.int31(), in.number());
    };
  }

  /** A request that any of a board's replicas serves. */
  sealed interface ToBoard extends CatalogRequest {
    String board();
  }

  /** Asks for a board's {@link CatalogAnswer.Marks} as of a read barrier. */
  record ReadMarks(String board) implements ToBoard {
    @Override
    public void write(Encoder out) {
      out.choice(Kind.READ_MARKS).string(board);
    }
  }

  /**
   * Gives a board these marks if it has the revision before theirs. The answer is {@link
   * CatalogAnswer.Marks} if it then has such marks, and otherwise {@link #OVERTAKEN}.
   */
  record SetMarks(String board, BoardMarks next) implements ToBoard {
    public static final Answer OVERTAKEN =
        new Answer.Invalid(Answer.Invalid.Reason.CONFLICT, "another change came first");

    @Override
    public boolean onlyReads() {
      return false;
    }

    @Override
    public void write(Encoder out) {
      next.write(out.choice(Kind.SET_MARKS).string(board));
    }
  }

  /** A client's change, which the client's own server turns into a {@link SetMarks}. */
  sealed interface Change extends CatalogRequest {
    String board();

    BoardMarks applyTo(BoardMarks marks);

    @Override
    default boolean onlyReads() {
      return false;
    }
  }

  /** Sets and removes labels. The answer is {@link CatalogAnswer.Marks}. */
  record Relabel(String board, Map<String, String> set, List<String> removed) implements Change {
    @Override
    public BoardMarks applyTo(BoardMarks marks) {
      var labels = new TreeMap<>(marks.labels());
      removed.forEach(labels::remove);
      labels.putAll(set);
      return marks.then(labels);
    }

    @Override
    public void write(Encoder out) {
      BoardMarks.writeLabels(set, out.choice(Kind.RELABEL).string(board));
      out.list(removed, (name, to) -> to.string(name));
    }
  }

  /**
   * Deletes a board, or brings it back. The answer is {@link Report.Accepted}.
   *
   * @param mayPurge whether the client may erase a board that cannot be marked, such as a kept copy
   */
  record SetDeleted(String board, boolean isDeleted, boolean mayPurge) implements Change {
    @Override
    public BoardMarks applyTo(BoardMarks marks) {
      if (isDeleted == marks.isDeleted()) {
        return marks;
      }
      return marks.then(isDeleted ? BoardMarks.Condition.DELETED : BoardMarks.Condition.PRESENT);
    }

    @Override
    public void write(Encoder out) {
      out.choice(Kind.SET_DELETED).string(board).flag(isDeleted).flag(mayPurge);
    }
  }

  /**
   * Asks a lane for how long it has run with its replica deleted at this revision. The answer is an
   * {@link Answer.Reached} in milliseconds.
   */
  record AskDeletionAge(int group, long revision) implements CatalogRequest {
    @Override
    public void write(Encoder out) {
      out.choice(Kind.ASK_DELETION_AGE).number(group).number(revision);
    }
  }
}
