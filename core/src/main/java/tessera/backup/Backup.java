package tessera.backup;

import static tessera.backup.BackupException.expect;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.backup.BoardBackup.Move;

/**
 * Takes one cut of all boards, in which every multi-board edit, or <em>move</em>, is whole or
 * absent. Like a database's fuzzy dump, it copies boards whenever it gets to them, and then rolls
 * each forward along its history.
 *
 * <ol>
 *   <li><b>Copy</b> every board, and list the boards again.
 *   <li><b>Mark</b> every board, and put its cut at the mark.
 *   <li><b>Close</b> the cut: while a move is inside it on one board and outside on another, move
 *       the other's cut on.
 * </ol>
 *
 * <p>It all rests on one promise of a default read, which a mark is: once any board has shown a
 * move, no later one lacks another part. So the moves hidden in the copies are all inside the
 * marks. And a move that a later mark's history lacks is in that board's copy already.
 *
 * <p>Closing ends, however fast moves flow. It adds only moves that precede one inside the marks,
 * and since all fit one order of timestamps, those are finitely many.
 */
public final class Backup {
  /** A round is repeated only if a board was made or deleted, or lost its history, within it. */
  static final int MAX_ROUNDS = 32;

  private static final int MAX_EDITS_PER_READ = 1_024;

  private final ClusterClient cluster;
  private final ToIntFunction<byte[]> archive;
  private final int width;
  private final Consumer<BackupManifest> done;
  private final TreeMap<String, BoardBackup> tracks = new TreeMap<>();

  /** By board, the moves inside the cut that have yet to be looked for there. */
  private TreeMap<String, List<Move>> sought = new TreeMap<>();

  private int rounds;

  /** Why this round cannot stand, or empty. */
  private String upset = "";

  /**
   * A failure is thrown from within an answer, as a {@link BackupException}.
   *
   * @param archive keeps a record, and gives its number
   * @param width how many boards are asked at a time
   */
  public Backup(
      ClusterClient cluster,
      ToIntFunction<byte[]> archive,
      int width,
      Consumer<BackupManifest> done) {
    this.cluster = cluster;
    this.archive = archive;
    this.width = width;
    this.done = done;
  }

  public void start() {
    // Only to learn which are busy.
    list(
        () ->
            BoundedTaskRunner.run(
                tracks.values(),
                width,
                (track, next) -> mark(track, next, next),
                this::beginRound));
  }

  private void beginRound() {
    if (++rounds > MAX_ROUNDS) {
      throw new BackupException("gave up after " + MAX_ROUNDS + " rounds; in the last, " + upset);
    }
    upset = "";
    sought.clear(); // They have been shown, so the coming marks hold them.
    // A copy may hide a move to a board that was made since the last listing. Such a latecomer's
    // copy could hide another, without end; so its history, which is short, is read from the start.
    copyTheRest(false, () -> list(() -> copyTheRest(true, this::markAll)));
  }

  private void list(Runnable then) {
    BoardLister.gather(
        cluster,
        listing -> {
          var known = new TreeMap<>(tracks);
          tracks.clear();
          for (Answer.Listing.Entry board : listing.boards()) {
            BoardBackup track = known.get(board.spec().name());
            tracks.put(board.spec().name(), track != null ? track : new BoardBackup(board.spec()));
          }
          then.run();
        });
  }

  /** The busiest come last, since all edits after a copy have to be read too. */
  private void copyTheRest(boolean readsAll, Runnable then) {
    BoundedTaskRunner.run(
        tracks.values().stream()
            .filter(track -> !track.isCopied())
            .sorted(Comparator.comparingLong(BoardBackup::markSeq))
            .toList(),
        width,
        (track, next) ->
            ask(
                track,
                new BackupRequest.Copy(track.name()),
                Answer.Found.class,
                next,
                found -> {
                  int record = archive.applyAsInt(ArchiveRecords.ofCopy(found.snapshot()));
                  track.onCopied(found.snapshot(), record, readsAll);
                  next.run();
                }),
        then);
  }

  /** All marks come before any history, so that they lie close together in time. */
  private void markAll() {
    upset = ""; // A board that has vanished so far did so before every mark.
    forEach(tracks.values(), (track, next) -> mark(track, next, next), this::markTheBusyAgain);
  }

  /** Were they marked for the search only later, all that they did until then would be read. */
  private void markTheBusyAgain() {
    tracks.values().forEach(BoardBackup::aimAtMark);
    List<BoardBackup> busy = tracks.values().stream().filter(BoardBackup::hasEditsToRead).toList();
    forEach(busy, (track, next) -> mark(track, next, next), () -> readAll(Set.copyOf(busy)));
  }

  private void readAll(Set<BoardBackup> markedAgain) {
    forEach(
        tracks.values(),
        (track, next) -> read(track, track.aimSeq(), () -> false, next, next),
        () -> {
          tracks.values().forEach(track -> include(track.cutAt(track.aimSeq())));
          close(markedAgain);
        });
  }

  private void forEach(
      Collection<BoardBackup> some, BiConsumer<BoardBackup, Runnable> task, Runnable then) {
    BoundedTaskRunner.run(some, width, task, () -> unlessUpset(then));
  }

  /**
   * Only a mark that was asked for after a move was shown tells where that move is not. The given
   * boards have one.
   */
  private void close(Set<BoardBackup> markedSince) {
    if (sought.isEmpty() && upset.isEmpty()) {
      done.accept(new BackupManifest(tracks.values().stream().map(BoardBackup::toEntry).toList()));
      return;
    }

    Map<String, List<Move>> shown = sought;
    sought = new TreeMap<>();
    unlessUpset(
        () ->
            BoundedTaskRunner.run(
                shown.entrySet(),
                width,
                (moves, next) -> seek(moves, markedSince, next),
                () -> close(Set.of())));
  }

  private void seek(
      Map.Entry<String, List<Move>> moves, Set<BoardBackup> markedSince, Runnable next) {
    BoardBackup track = tracks.get(moves.getKey());
    if (track == null || !upset.isEmpty()) {
      next.run();
      return;
    }
    BooleanSupplier hasAll = () -> moves.getValue().stream().allMatch(track::hasRead);
    Runnable finish =
        () -> {
          moves.getValue().stream()
              .filter(track::hasRead)
              .map(track::cutAfter)
              .forEach(this::include);
          next.run();
        };
    Runnable search = () -> read(track, track.markSeq(), hasAll, next, finish);
    if (hasAll.getAsBoolean() || markedSince.contains(track)) {
      search.run();
    } else {
      mark(track, next, search);
    }
  }

  /** These moves have entered the cut on one of their boards, and so must on all. */
  private void include(List<Move> moves) {
    var entered = new ArrayDeque<>(moves);
    while (!entered.isEmpty()) {
      Move move = entered.remove();
      for (String board : move.boards()) {
        BoardBackup track = tracks.get(board);
        if (track == null) {
          upset = "an edit named board " + board + ", which was made or deleted meanwhile";
        } else if (track.hasRead(move)) {
          entered.addAll(track.cutAfter(move));
        } else {
          sought.computeIfAbsent(board, unused -> new ArrayList<>()).add(move);
        }
      }
    }
  }

  private void mark(BoardBackup track, Runnable failed, Runnable then) {
    ask(
        track,
        new BackupRequest.Mark(track.name()),
        Answer.Marked.class,
        failed,
        mark -> {
          if (track.onMarked(mark)) {
            then.run();
          } else {
            copyAgain(track, "two replicas of " + track.name() + " differed");
            failed.run();
          }
        });
  }

  /** Reads the history up to a marked {@code seq}, or until it has enough. */
  private void read(
      BoardBackup track, long seq, BooleanSupplier hasEnough, Runnable failed, Runnable then) {
    int count = (int) Math.min(MAX_EDITS_PER_READ, seq - track.readSeq());
    if (count <= 0 || hasEnough.getAsBoolean()) {
      then.run();
      return;
    }
    ask(
        track,
        new BackupRequest.Tail(track.name(), track.readSeq(), count),
        Answer.Edits.class,
        failed,
        page -> {
          track.onRead(page.events(), archive.applyAsInt(ArchiveRecords.ofPage(page.events())));
          read(track, seq, hasEnough, failed, then);
        });
  }

  private <T extends Answer> void ask(
      BoardBackup track, BackupRequest request, Class<T> kind, Runnable failed, Consumer<T> then) {
    cluster.ask(
        request,
        answer -> {
          var reason = answer instanceof Answer.Invalid invalid ? invalid.reason() : null;
          if (reason == Answer.Invalid.Reason.NO_SUCH_BOARD) {
            // What was moved off it at the last moment must not be lost with it: mark all again.
            tracks.remove(track.name());
            upset = "board " + track.name() + " was deleted";
            failed.run();
          } else if (reason == Answer.Invalid.Reason.GONE) {
            copyAgain(track, "no replica of " + track.name() + " had kept enough history");
            failed.run();
          } else {
            then.accept(expect(kind, answer, "board " + track.name()));
          }
        });
  }

  private void copyAgain(BoardBackup track, String why) {
    tracks.put(track.name(), track.afresh());
    upset = why;
  }

  private void unlessUpset(Runnable next) {
    if (upset.isEmpty()) {
      next.run();
    } else {
      beginRound();
    }
  }
}
