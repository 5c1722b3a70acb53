package tessera.backup;

import static tessera.backup.BackupException.expect;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.KeptCopyName;
import tessera.api.Report;
import tessera.api.Request;
import tessera.backup.BoardBackup.Move;
import tessera.board.machine.BoardRefusals;

/**
 * Takes a consistent cut of all boards, in which every multi-board edit, or <em>move</em>, is
 * either complete or absent. Like a database's fuzzy dump, it copies the boards at different times
 * and then rolls each one forward through its history.
 *
 * <ol>
 *   <li><b>Copy</b> every board, and list the boards again.
 *   <li><b>Note</b> every board's labels, deletion and retention. These precede the whole cut, so
 *       no board is saved as deleted without the edits that emptied it.
 *   <li><b>Mark</b> every board by reading its current {@code seq}, and put its cut at that mark.
 *   <li><b>Close</b> the cut: while a move is inside the cut on one board and outside it on
 *       another, advance the other board's cut.
 * </ol>
 *
 * <p>Correctness rests on one guarantee of default reads, which include marks: once any board has
 * shown a move, no later read lacks another part of it. All moves contained in the copies are
 * therefore inside the marks. Also, a move that is missing from the history up to a later mark must
 * already be in that board's copy.
 *
 * <p>Closing terminates however fast moves arrive. It adds only moves that precede a move inside
 * the marks, and there are finitely many of those, because all moves fit one timestamp order.
 *
 * <p>A board that cannot be read is given up, and the manifest lists it as missing. The cut of the
 * others stays consistent, since each move names all of its boards.
 */
public final class Backup {
  /**
   * A round is repeated only if, during it, a board was created or deleted, or its copy became
   * unusable.
   */
  static final int MAX_ROUNDS = 32;

  static final int MAX_EDITS_PER_READ = 1_024;

  private final ClusterClient cluster;
  private final ToIntFunction<byte[]> archive;
  private final int width;
  private final TreeMap<String, BoardBackup> boardBackups = new TreeMap<>();

  /** For each board, the moves inside the cut that have yet to be found in its history. */
  private TreeMap<String, List<Move>> sought = new TreeMap<>();

  private final Map<String, Integer> retainDays = new TreeMap<>();
  private final Map<String, String> missing = new TreeMap<>();

  /** A board that returns after the last list would otherwise be named nowhere. */
  private final Set<String> writtenOff = new TreeSet<>();

  private final Set<String> historyLeftOut = new TreeSet<>();
  private Consumer<BackupManifest> done = unused -> {};

  /** The name in the cluster of each board in the manifest, which differs for a kept copy. */
  private final Map<String, String> sources = new HashMap<>();

  private Traces traces;
  private int rounds;

  private long clusterId;

  /** The reason why this round must be repeated, or empty. */
  private String retryReason = "";

  /**
   * Prepares a backup. A failure is thrown as a {@link BackupException} from within an answer's
   * callback.
   *
   * @param archive stores a record and returns its number
   * @param width how many boards are queried concurrently
   */
  public Backup(ClusterClient cluster, ToIntFunction<byte[]> archive, int width) {
    this.cluster = cluster;
    this.archive = archive;
    this.width = width;
    this.traces = new Traces(cluster);
  }

  public void start(Consumer<BackupManifest> done) {
    this.done = done;
    BoardLister.gatherRetired(
        cluster,
        retired -> {
          writtenOff.addAll(retired.writtenOff());
          listAndMark();
        });
  }

  private void listAndMark() {
    // These first marks only serve to find out which boards are busy.
    list(
        () ->
            BoundedTaskRunner.run(
                boardBackups.values(),
                width,
                (boardBackup, next) -> mark(boardBackup, next, next),
                this::beginRound));
  }

  private void beginRound() {
    if (++rounds > MAX_ROUNDS) {
      throw new BackupException(
          "gave up after " + MAX_ROUNDS + " rounds; in the last, " + retryReason);
    }
    retryReason = "";
    sought
        .clear(); // Those moves have been observed, so the next marks will include them. A copy may
    // contain a move to a board that was created since the last listing. That board's
    // copy could contain another such move, and so on, so its history, which is
    // short, is read from the start.
    copyTheRest(false, this::copyNewcomers);
  }

  /** A frozen replica gets another name when it is set aside, which only a new list shows. */
  private void copyNewcomers() {
    list(
        () -> {
          List<String> kept = boardBackups.keySet().stream().filter(KeptCopyName::matches).toList();
          copyTheRest(
              true,
              () -> {
                // Any deletion of a board that was noticed so far happened before every mark.
                boolean hasAll = boardBackups.keySet().containsAll(kept);
                retryReason = hasAll ? "" : "a kept copy was renamed or deleted";
                for (BoardBackup copy :
                    boardBackups.values().stream().filter(BoardBackup::lacksApp).toList()) {
                  copyAgain(copy, "the app of " + copy.name() + " was not known");
                }
                continueOrRetry(this::noteSettings);
              });
        });
  }

  private void list(Runnable then) {
    BoardLister.gather(
        cluster,
        listing -> {
          if (listing.isRestoring()) {
            throw new BackupException("the cluster is being restored, and may lack some boards");
          }
          clusterId = listing.cluster();
          var known = new TreeMap<>(boardBackups);
          boardBackups.clear();
          for (Answer.Listing.Entry board : listing.boards()) {
            BoardBackup boardBackup = known.get(board.spec().name());
            boardBackups.put(
                board.spec().name(),
                boardBackup != null
                    ? boardBackup.listedAgainAs(board.spec())
                    : new BoardBackup(board.spec()));
          }
          missing.keySet().retainAll(boardBackups.keySet());
          boardBackups.keySet().removeAll(missing.keySet());
          then.run();
        });
  }

  /**
   * Copies the boards that have no copy yet. The busiest come last, because all edits after a copy
   * must be read too.
   */
  private void copyTheRest(boolean readsAll, Runnable then) {
    BoundedTaskRunner.run(
        boardBackups.values().stream()
            .filter(boardBackup -> !boardBackup.isCopied())
            .sorted(Comparator.comparingLong(BoardBackup::markSeq))
            .toList(),
        width,
        (boardBackup, next) ->
            ask(
                boardBackup,
                new BackupRequest.Copy(boardBackup.name()),
                Answer.Found.class,
                next,
                found -> {
                  int record = archive.applyAsInt(ArchiveRecords.ofCopy(found.snapshot()));
                  boardBackup.onCopied(found.snapshot(), record, readsAll);
                  next.run();
                }),
        then);
  }

  private void noteSettings() {
    traces = new Traces(cluster);
    retainDays.clear();
    Runnable askRetentions =
        () -> {
          missing.putAll(traces.missing());
          boardBackups.keySet().removeAll(missing.keySet());
          BoundedTaskRunner.run(boardBackups.keySet(), width, this::askRetention, this::markAll);
        };
    traces.gather(
        boardBackups.keySet().stream().filter(name -> !KeptCopyName.matches(name)).toList(),
        width,
        askRetentions);
  }

  /** Marks all boards before reading any history, so that the marks are close together in time. */
  private void markAll() {
    forEach(
        boardBackups.values(),
        (boardBackup, next) -> mark(boardBackup, next, next),
        this::markTheBusyAgain);
  }

  /**
   * Marks the busy boards again now. If they were marked only when the search needs it, all their
   * edits until then would have to be read.
   */
  private void markTheBusyAgain() {
    boardBackups.values().forEach(BoardBackup::aimAtMark);
    List<BoardBackup> busy =
        boardBackups.values().stream().filter(BoardBackup::hasEditsToRead).toList();
    forEach(
        busy,
        (boardBackup, next) -> mark(boardBackup, next, next),
        () -> readAll(Set.copyOf(busy)));
  }

  private void readAll(Set<BoardBackup> markedAgain) {
    forEach(
        boardBackups.values(),
        (boardBackup, next) -> read(boardBackup, boardBackup.aimSeq(), () -> false, next, next),
        () -> {
          boardBackups
              .values()
              .forEach(boardBackup -> include(boardBackup.cutAt(boardBackup.aimSeq())));
          close(markedAgain);
        });
  }

  private void forEach(
      Collection<BoardBackup> some, BiConsumer<BoardBackup, Runnable> task, Runnable then) {
    BoundedTaskRunner.run(some, width, task, () -> continueOrRetry(then));
  }

  /**
   * Closes the cut. Only a mark requested after a move was observed can prove that the move is
   * absent from a board's history. The given boards already have such a mark.
   */
  private void close(Set<BoardBackup> markedSince) {
    if (sought.isEmpty() && retryReason.isEmpty()) {
      BoardLister.gatherRetired(cluster, this::finish);
      return;
    }

    Map<String, List<Move>> shown = sought;
    sought = new TreeMap<>();
    continueOrRetry(
        () ->
            BoundedTaskRunner.run(
                shown.entrySet(),
                width,
                (moves, next) -> seek(moves, markedSince, next),
                () -> close(Set.of())));
  }

  /**
   * A server of format 11 does not know the request. A board that can only be read, or is being
   * purged, has no retention.
   */
  private void askRetention(String board, Runnable next) {
    cluster.ask(
        new BackupRequest.Retain(board, 0),
        answer -> {
          if (answer.equals(BoardRefusals.sealed())) {
            retainDays.put(board, Request.Retention.DEFAULT_DAYS);
          } else if (answer instanceof Answer.Refused || answer instanceof Answer.Unknown) {
            giveUp(board, answer);
          } else if (!(answer instanceof Answer.Invalid invalid)) {
            retainDays.put(
                board, expect(Report.Retention.class, answer, "board " + board).retainDays());
          } else if (invalid.reason() != Answer.Invalid.Reason.MALFORMED) {
            retainDays.put(board, Request.Retention.DEFAULT_DAYS);
          }
          next.run();
        });
  }

  private void finish(BoardLister.Retired retired) {
    var manifest =
        new BackupManifest(
            boardBackups.values().stream().map(BoardBackup::toEntry).toList(),
            clusterId,
            retired.names().stream().filter(name -> !boardBackups.containsKey(name)).toList(),
            retainDays);
    Iterator<String> names = boardBackups.keySet().iterator();
    manifest.boards().forEach(board -> sources.put(board.spec().name(), names.next()));
    BackupManifest saved = manifest.lacking(missing);
    writtenOff.addAll(retired.writtenOff());
    writtenOff.removeAll(boardBackups.keySet());
    new OriginBackup(cluster, width, saved, sources, traces).start(List.copyOf(writtenOff), done);
  }

  /** Returns the boards of which the cluster may have history that {@link #addHistories} lacks. */
  public Set<String> historyLeftOut() {
    return historyLeftOut;
  }

  /**
   * Adds the boards' histories to the manifest that this backup has made. That takes far longer
   * than the states, so the caller should make those safe first.
   */
  public void addHistories(
      BackupManifest manifest, ToIntFunction<byte[]> archive, Consumer<BackupManifest> done) {
    var histories = new TreeMap<String, BackupManifest.History>();
    BoundedTaskRunner.run(
        manifest.boards(),
        width,
        (board, next) -> {
          String name = board.spec().name();
          Consumer<HistoryBackup.Result> onSaved =
              saved -> {
                histories.put(name, saved.history());
                if (saved.hasLeftOut()) {
                  historyLeftOut.add(name);
                }
                next.run();
              };
          String source = sources.getOrDefault(name, name);
          new HistoryBackup(cluster, source, board.seq(), archive, onSaved).readAfter(0);
        },
        () -> done.accept(manifest.with(histories)));
  }

  private void seek(
      Map.Entry<String, List<Move>> moves, Set<BoardBackup> markedSince, Runnable next) {
    BoardBackup boardBackup = boardBackups.get(moves.getKey());
    if (boardBackup == null || !retryReason.isEmpty()) {
      next.run();
      return;
    }
    BooleanSupplier hasAll = () -> moves.getValue().stream().allMatch(boardBackup::hasRead);
    Runnable finish =
        () -> {
          moves.getValue().stream()
              .filter(boardBackup::hasRead)
              .map(boardBackup::cutAfter)
              .forEach(this::include);
          next.run();
        };
    Runnable search = () -> read(boardBackup, boardBackup.markSeq(), hasAll, next, finish);
    if (hasAll.getAsBoolean() || markedSince.contains(boardBackup)) {
      search.run();
    } else {
      mark(boardBackup, next, search);
    }
  }

  /** Adds to the cut, on all their boards, moves that have entered it on one board. */
  private void include(List<Move> moves) {
    var entered = new ArrayDeque<>(moves);
    while (!entered.isEmpty()) {
      Move move = entered.remove();
      for (String board : move.boards()) {
        if (missing.containsKey(board)) {
          continue;
        }
        BoardBackup boardBackup = boardBackups.get(board);
        if (boardBackup == null) {
          retryReason = "an edit named board " + board + ", which was made or deleted meanwhile";
        } else if (boardBackup.hasRead(move)) {
          entered.addAll(boardBackup.cutAfter(move));
        } else {
          sought.computeIfAbsent(board, unused -> new ArrayList<>()).add(move);
        }
      }
    }
  }

  private void mark(BoardBackup boardBackup, Runnable failed, Runnable then) {
    ask(
        boardBackup,
        new BackupRequest.Mark(boardBackup.name()),
        Answer.Marked.class,
        failed,
        mark -> {
          if (boardBackup.onMarked(mark)) {
            then.run();
          } else {
            copyAgain(boardBackup, "two replicas of " + boardBackup.name() + " differed");
            failed.run();
          }
        });
  }

  /** Reads the history up to a marked {@code seq}, or until it has enough. */
  private void read(
      BoardBackup boardBackup,
      long seq,
      BooleanSupplier hasEnough,
      Runnable failed,
      Runnable then) {
    int count = (int) Math.min(MAX_EDITS_PER_READ, seq - boardBackup.readSeq());
    if (count <= 0 || hasEnough.getAsBoolean()) {
      then.run();
      return;
    }
    ask(
        boardBackup,
        new BackupRequest.Tail(boardBackup.name(), boardBackup.readSeq(), count),
        Answer.class,
        failed,
        answer -> {
          if (!(answer instanceof Answer.Reached start)) {
            var page = expect(Answer.Edits.class, answer, "board " + boardBackup.name()).events();
            boardBackup.onRead(page, archive.applyAsInt(ArchiveRecords.ofPage(page)));
          } else if (!boardBackup.onStartsAt(start.seq())) {
            copyAgain(boardBackup, "a loss of " + boardBackup.name() + " was accepted");
            failed.run();
            return;
          }
          read(boardBackup, seq, hasEnough, failed, then);
        });
  }

  private <T extends Answer> void ask(
      BoardBackup boardBackup,
      BackupRequest request,
      Class<T> kind,
      Runnable failed,
      Consumer<T> then) {
    cluster.ask(
        request,
        answer -> {
          var reason = answer instanceof Answer.Invalid invalid ? invalid.reason() : null;
          if (reason == Answer.Invalid.Reason.NO_SUCH_BOARD) {
            // Data that was just moved off this board must not be lost with it, so mark all boards
            // again.
            boardBackups.remove(boardBackup.name());
            retryReason = "board " + boardBackup.name() + " was deleted";
            failed.run();
          } else if (reason == Answer.Invalid.Reason.GONE) {
            copyAgain(
                boardBackup, "no replica of " + boardBackup.name() + " had kept enough history");
            failed.run();
          } else if (isBoardsOwnFailure(answer)) {
            giveUp(boardBackup.name(), answer);
            failed.run();
          } else {
            then.accept(expect(kind, answer, describe(boardBackup.name())));
          }
        });
  }

  /** A lack of rights, in contrast, would be the same for every board. */
  private static boolean isBoardsOwnFailure(Answer answer) {
    return answer instanceof Answer.Invalid invalid
        ? invalid.reason() == Answer.Invalid.Reason.APP_FAILED
            || invalid.reason() == Answer.Invalid.Reason.NOT_POSSIBLE
        : answer instanceof Answer.Refused || answer instanceof Answer.Unknown;
  }

  private void giveUp(String board, Answer failure) {
    boardBackups.remove(board);
    missing.put(board, BackupException.explain(failure, describe(board)));
  }

  private static String describe(String board) {
    return KeptCopyName.matches(board)
        ? "the kept copy " + board + " (start its server, or remove that if it is gone for good)"
        : "board " + board;
  }

  private void copyAgain(BoardBackup boardBackup, String why) {
    boardBackups.put(boardBackup.name(), boardBackup.afresh());
    retryReason = why;
  }

  private void continueOrRetry(Runnable next) {
    if (retryReason.isEmpty()) {
      next.run();
    } else {
      beginRound();
    }
  }
}
