package tessera.api;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.app.SearchingApp;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * A request about boards' marks, their listing, the feed or a search. Only a cluster of format 13
 * or later has these.
 */
public sealed interface CatalogRequest extends Request {
  /** New kinds go last. */
  enum Kind {
    READ_MARKS,
    SET_MARKS,
    RELABEL,
    SET_DELETED,
    ASK_DELETION_AGE,
    READ_EDITS,
    READ_STATE,
    FIND,
    SURVEY_HEADS,
    LIST_BOARDS,
    LIST_HEADS,
    LIST_CANDIDATES,
    CHANGES,
    SEARCH,
    SUM_HEADS,
    READ_REVISION,
    CONFIGURE,
    RETAIN,
    FOLLOW_HEADS,
    READ_END
  }

  void write(Encoder out);

  /** Whether it leaves everything as it is, so that it may be refused after it was served. */
  default boolean onlyReads() {
    return true;
  }

  static CatalogRequest read(Decoder in) {
    Kind kind = in.choice(Kind.values());
    return switch (kind) {
      case READ_MARKS -> new ReadMarks(in.string());
      case SET_MARKS -> new SetMarks(in.string(), BoardMarks.read(in));
      case RELABEL, SET_DELETED, RETAIN -> readChange(kind, in);
      case READ_REVISION -> new ReadRevision(in.string(), in.list(Decoder::string));
      case CONFIGURE -> Configure.readFields(in);
      case ASK_DELETION_AGE -> new AskDeletionAge(in.int31(), in.number());
      case READ_EDITS ->
          new ReadEdits(in.string(), EraMark.read(in), in.int31(), in.int31(), in.flag());
      case READ_STATE -> new ReadState(in.string(), RequestCodec.readSeq(in));
      case READ_END -> new ReadEnd(in.string());
      case FIND -> new Find(in.string(), readSearch(in));
      case SURVEY_HEADS ->
          new SurveyHeads(
              in.list(Report.Site::read),
              in.number(),
              in.list(Decoder::int31),
              in.list(SurveyHeads.Scan::read));
      case LIST_BOARDS ->
          new ListBoards(
              BoardSelection.read(in),
              in.list(Decoder::string),
              in.flag(),
              in.string(),
              in.int31());
      case LIST_HEADS -> new ListHeads(BoardSelection.read(in), in.flag());
      case FOLLOW_HEADS ->
          new FollowHeads(BoardSelection.read(in), in.flag(), SurveyMark.read(in), in.flag());
      case LIST_CANDIDATES -> new ListCandidates(BoardSelection.read(in), readSearch(in));
      case CHANGES ->
          new Changes(
              BoardSelection.read(in),
              in.flag() ? FeedCursor.read(in) : null,
              in.flag(),
              in.number());
      case SEARCH -> new Search(BoardSelection.read(in), readSearch(in));
      case SUM_HEADS -> new SumHeads(in.list(Decoder::string), in.string());
    };
  }

  private static Change readChange(Kind kind, Decoder in) {
    return switch (kind) {
      case RELABEL -> new Relabel(in.string(), BoardMarks.readLabels(in), in.list(Decoder::string));
      case SET_DELETED -> new SetDeleted(in.string(), in.flag(), in.flag());
      case RETAIN -> new Retain(in.string(), in.int31(), in.flag() ? in.flag() : null);
      default -> throw new MalformedException("not a change of a board's settings");
    };
  }

  private static SearchingApp.Search readSearch(Decoder in) {
    return new SearchingApp.Search(in.string(), in.string(), in.string());
  }

  private static void writeSearch(SearchingApp.Search search, Encoder out) {
    out.string(search.vessel()).string(search.field()).string(search.value());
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

  /** Asks for a board's {@link CatalogAnswer.Revision} as of a read barrier. */
  record ReadRevision(String board, List<String> settings) implements ToBoard {
    @Override
    public void write(Encoder out) {
      out.choice(Kind.READ_REVISION).string(board);
      out.list(settings, (setting, to) -> to.string(setting));
    }
  }

  /**
   * Makes a change, except in the settings that have been set since this revision. The answer is
   * {@link CatalogAnswer.Marks}.
   */
  record Configure(long revision, Change change) implements ToBoard {
    public static Configure readFields(Decoder in) {
      return new Configure(in.number(), readChange(in.choice(Kind.values()), in));
    }

    @Override
    public String board() {
      return change.board();
    }

    @Override
    public boolean onlyReads() {
      return false;
    }

    public boolean setsRetention() {
      return change instanceof Retain;
    }

    public void writeFields(Encoder out) {
      change.write(out.number(revision));
    }

    @Override
    public void write(Encoder out) {
      writeFields(out.choice(Kind.CONFIGURE));
    }
  }

  /**
   * A client's change. The client's own server turns it into a {@link Configure}, or before format
   * 14 into a {@link SetMarks}.
   */
  sealed interface Change extends CatalogRequest {
    String board();

    /** Names what it sets, for the board's {@link Revisions}. */
    List<String> settings();

    BoardMarks applyTo(BoardMarks marks);

    @Override
    default boolean onlyReads() {
      return false;
    }
  }

  /** Sets and removes labels. The answer is {@link CatalogAnswer.Marks}. */
  record Relabel(String board, Map<String, String> set, List<String> removed) implements Change {
    private static final String PREFIX = "label ";

    @Override
    public List<String> settings() {
      return Stream.concat(set.keySet().stream(), removed.stream())
          .map(name -> PREFIX + name)
          .sorted()
          .toList();
    }

    /** Returns the part of this change that concerns these of its settings. */
    public Relabel only(List<String> settings) {
      Predicate<String> isKept = name -> settings.contains(PREFIX + name);
      var kept = new TreeMap<>(set);
      kept.keySet().removeIf(isKept.negate());
      return new Relabel(board, kept, removed.stream().filter(isKept).toList());
    }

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
    public List<String> settings() {
      return List.of("deleted");
    }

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

  /** Stands for a {@link Request.Retention} that sets something, from format 14 on. */
  record Retain(String board, int days, @Nullable Boolean requireAt) implements Change {
    public static final String DAYS = "retainDays";
    public static final String REQUIRE_AT = "requireAt";

    @Override
    public List<String> settings() {
      return List.of(requireAt == null ? DAYS : REQUIRE_AT);
    }

    @Override
    public BoardMarks applyTo(BoardMarks marks) {
      return marks;
    }

    @Override
    public void write(Encoder out) {
      out.choice(Kind.RETAIN).string(board).number(days).flag(requireAt != null);
      if (requireAt != null) {
        out.flag(requireAt);
      }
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

  /**
   * Asks for the edits that follow a consumer's place, in a {@link CatalogAnswer.Run} or else a
   * {@link CatalogAnswer.Jump}. One replica judges the place and reads the edits in one step, so
   * both are of one era.
   *
   * @param maxBytes bounds their operations, except that the first edit is always given
   * @param needsEnd whether the replica must pass a read barrier even if it has enough edits
   */
  record ReadEdits(String board, EraMark after, int limit, int maxBytes, boolean needsEnd)
      implements ToBoard {
    @Override
    public void write(Encoder out) {
      after.write(out.choice(Kind.READ_EDITS).string(board));
      out.number(limit).number(maxBytes).flag(needsEnd);
    }
  }

  /**
   * Asks for the oldest {@link CatalogAnswer.State} that is kept from this {@code seq} on, or
   * without one for the present. A deleted board answers too.
   */
  record ReadState(String board, OptionalLong fromSeq) implements ToBoard {
    @Override
    public void write(Encoder out) {
      RequestCodec.writeSeq(fromSeq, out.choice(Kind.READ_STATE).string(board));
    }
  }

  /** Asks where a board is as of a read barrier, in an empty {@link CatalogAnswer.Run}. */
  record ReadEnd(String board) implements ToBoard {
    @Override
    public void write(Encoder out) {
      out.choice(Kind.READ_END).string(board);
    }
  }

  /** Asks for one board's {@link CatalogAnswer.Matches}, as a default read would show them. */
  record Find(String board, SearchingApp.Search search) implements ToBoard {
    @Override
    public void write(Encoder out) {
      writeSearch(search, out.choice(Kind.FIND).string(board));
    }
  }

  /**
   * Gathers {@link CatalogAnswer.Surveyed} from these servers. The receiver delegates to others.
   *
   * @param labelled the groups whose labels are wanted
   */
  record SurveyHeads(
      List<Report.Site> servers,
      long timeoutMillis,
      List<Integer> labelled,
      List<SurveyHeads.Scan> scans)
      implements CatalogRequest {
    /** A search that rides on the survey. */
    public record Scan(String glob, SearchingApp.Search search) {
      private static Scan read(Decoder in) {
        return new Scan(in.string(), readSearch(in));
      }
    }

    @Override
    public void write(Encoder out) {
      out.choice(Kind.SURVEY_HEADS)
          .list(servers, Report.Site::write)
          .number(timeoutMillis)
          .list(labelled, (group, to) -> to.number(group))
          .list(scans, (scan, to) -> writeSearch(scan.search(), to.string(scan.glob())));
    }
  }

  /** A question that a keeper answers from its surveys, with {@link CatalogAnswer.Heads}. */
  sealed interface ToKeeper extends CatalogRequest {
    BoardSelection selection();
  }

  /**
   * Asks for one page of the boards, in the order of their names, with their labels.
   *
   * @param labels a board must have each of these, which are written as {@code name:value}
   */
  record ListBoards(
      BoardSelection selection,
      List<String> labels,
      boolean includesDeleted,
      String after,
      int limit)
      implements ToKeeper {
    @Override
    public void write(Encoder out) {
      selection.write(out.choice(Kind.LIST_BOARDS));
      out.list(labels, (label, to) -> to.string(label));
      out.flag(includesDeleted).string(after).number(limit);
    }
  }

  /**
   * Asks for the heads of all selected boards, deleted ones too, without their labels.
   *
   * @param isFresh whether the survey must begin after this request
   */
  record ListHeads(BoardSelection selection, boolean isFresh) implements ToKeeper {
    @Override
    public void write(Encoder out) {
      selection.write(out.choice(Kind.LIST_HEADS));
      out.flag(isFresh);
    }
  }

  /**
   * Works like {@link ListHeads} from format 14 on, for {@link CatalogAnswer.FeedHeads}.
   *
   * @param isFresh whether the survey must begin after the consumer's request
   * @param mark that of the last answer to this request of a consumer. A later survey is awaited
   * @param mayOmit whether heads that are all as in that answer need not be listed
   */
  record FollowHeads(BoardSelection selection, boolean isFresh, SurveyMark mark, boolean mayOmit)
      implements ToKeeper {
    @Override
    public void write(Encoder out) {
      selection.write(out.choice(Kind.FOLLOW_HEADS));
      mark.write(out.flag(isFresh));
      out.flag(mayOmit);
    }
  }

  /**
   * Asks for the first boards that a new survey finds to have a match, or to be getting one. Those
   * that it could not scan are listed too, with unknown heads.
   */
  record ListCandidates(BoardSelection selection, SearchingApp.Search search) implements ToKeeper {
    @Override
    public void write(Encoder out) {
      selection.write(out.choice(Kind.LIST_CANDIDATES));
      writeSearch(search, out);
    }
  }

  /**
   * Asks for the {@link CatalogAnswer.Sums} of the boards that match each glob, deleted ones too.
   *
   * @param board one whose existence is asked too, or empty
   */
  record SumHeads(List<String> globs, String board) implements ToKeeper {
    @Override
    public BoardSelection selection() {
      return BoardSelection.ALL;
    }

    @Override
    public void write(Encoder out) {
      out.choice(Kind.SUM_HEADS).list(globs, (glob, to) -> to.string(glob)).string(board);
    }
  }

  /**
   * A consumer's request for a {@link CatalogAnswer.Page}.
   *
   * @param startsNow whether a feed without a cursor begins at the present
   * @param waitMillis for how long it waits if there is nothing new
   * @param subject whose share of a lane it takes. That is not encoded, since its server serves it
   */
  record Changes(
      BoardSelection selection,
      @Nullable FeedCursor cursor,
      boolean startsNow,
      long waitMillis,
      String subject)
      implements CatalogRequest {
    public static final long MAX_WAIT_MILLIS = 30_000;

    public Changes(
        BoardSelection selection, @Nullable FeedCursor cursor, boolean startsNow, long waitMillis) {
      this(selection, cursor, startsNow, waitMillis, "");
    }

    @Override
    public void write(Encoder out) {
      selection.write(out.choice(Kind.CHANGES));
      out.flag(cursor != null);
      if (cursor != null) {
        cursor.write(out);
      }
      out.flag(startsNow).number(waitMillis);
    }
  }

  /** A client's search of many boards, for {@link CatalogAnswer.Matches}. */
  record Search(BoardSelection selection, SearchingApp.Search search) implements CatalogRequest {
    @Override
    public void write(Encoder out) {
      selection.write(out.choice(Kind.SEARCH));
      writeSearch(search, out);
    }
  }
}
