package tessera.backup;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Event;
import tessera.api.Report;
import tessera.api.SavedTally;
import tessera.api.SavedTally.Run;
import tessera.board.machine.MoveTally;

/**
 * Works out the tallies of moves at a backup's cut, from those that the boards have shown since.
 *
 * <p>Only a loss halves a move, so only two boards that have shared one in an earlier era are of
 * interest. Their edits beyond the cut are read, and are taken out of their tallies. If those then
 * still differ, both are saved.
 */
final class TallyBackup {
  /** One board's tally, while it is being taken back to the cut. */
  private static final class Board {
    final long cutSeq;
    final long era;
    final boolean isWhole;
    final Map<String, List<Run>> runs = new TreeMap<>();

    /** The boards with which it may share a half move. */
    final Set<String> suspects = new TreeSet<>();

    Board(long cutSeq, long era, SavedTally tally) {
      this.cutSeq = cutSeq;
      this.era = era;
      this.isWhole = tally.isWhole();
      tally
          .runs()
          .forEach(run -> runs.computeIfAbsent(run.partner(), it -> new ArrayList<>()).add(run));
    }

    List<Run> runsWith(String partner) {
      return runs.getOrDefault(partner, List.of());
    }

    long sumWith(String partner) {
      return runsWith(partner).stream().mapToLong(Run::sum).sum();
    }
  }

  private final ClusterClient cluster;
  private final Map<String, Board> boards = new TreeMap<>();

  /** A board that has lost a move may have forgotten its partner, so any gap concerns all. */
  private boolean isWhole = true;

  TallyBackup(ClusterClient cluster) {
    this.cluster = cluster;
  }

  void add(String board, long cutSeq, Report.Provenance.Moves moves) {
    boards.put(board, new Board(cutSeq, moves.era(), moves.tally()));
  }

  /** Notes that a board which may have taken part in moves has shown no tally of its cut. */
  void onUnknown() {
    isWhole = false;
  }

  void finish(int width, Consumer<Map<String, SavedTally>> done) {
    boards.forEach(this::findSuspects);
    BoundedTaskRunner.run(
        boards.keySet(),
        width,
        (name, next) -> rewind(name, boardNamed(name).cutSeq, lastOfInterest(name), next),
        () -> {
          isWhole &= boards.values().stream().allMatch(board -> board.isWhole);
          var saved = new TreeMap<String, SavedTally>();
          boards.forEach((name, board) -> saved.put(name, tallyOf(name, board)));
          done.accept(saved);
        });
  }

  private void findSuspects(String name, Board board) {
    board.runs.forEach(
        (other, runs) -> {
          Board partner = boards.get(other);
          if (partner != null
              && runs.stream()
                  .anyMatch(it -> it.ownEra() != board.era || it.partnerEra() != partner.era)) {
            board.suspects.add(other);
            partner.suspects.add(name);
          }
        });
  }

  private long lastOfInterest(String name) {
    Board board = boardNamed(name);
    return board.suspects.stream()
        .flatMap(partner -> board.runsWith(partner).stream())
        .mapToLong(Run::lastSeq)
        .max()
        .orElse(0);
  }

  private void rewind(String name, long after, long last, Runnable next) {
    if (after >= last) {
      next.run();
      return;
    }
    cluster.ask(
        new BackupRequest.Tail(
            name, after, (int) Math.min(Backup.MAX_EDITS_PER_READ, last - after)),
        answer -> {
          if (answer instanceof Answer.Edits page && !page.events().isEmpty()) {
            page.events().forEach(edit -> takeOut(edit, boardNamed(name)));
            rewind(name, page.events().get(page.events().size() - 1).seq(), last, next);
          } else {
            boards.remove(name);
            onUnknown();
            next.run();
          }
        });
  }

  private static void takeOut(Event.Edit edit, Board board) {
    for (String partner : edit.with()) {
      board
          .runs
          .getOrDefault(partner, new ArrayList<>())
          .replaceAll(
              run ->
                  edit.seq() < run.firstSeq() || edit.seq() > run.lastSeq()
                      ? run
                      : new Run(
                          partner,
                          run.ownEra(),
                          run.partnerEra(),
                          run.count() - 1,
                          run.sum() - MoveTally.hashOf(edit.id()),
                          run.firstSeq(),
                          run.lastSeq()));
    }
  }

  private SavedTally tallyOf(String name, Board board) {
    List<String> partners =
        board.suspects.stream()
            .filter(boards::containsKey)
            .filter(partner -> boardNamed(partner).sumWith(name) != board.sumWith(partner))
            .toList();
    List<Run> runs =
        partners.stream()
            .flatMap(partner -> board.runsWith(partner).stream())
            .filter(run -> run.count() > 0)
            .map(
                run ->
                    new Run(
                        run.partner(),
                        run.ownEra(),
                        run.partnerEra(),
                        run.count(),
                        run.sum(),
                        run.firstSeq(),
                        Math.min(run.lastSeq(), board.cutSeq)))
            .toList();
    return new SavedTally(isWhole, partners, runs);
  }

  private Board boardNamed(String name) {
    return requireNonNull(boards.get(name));
  }
}
