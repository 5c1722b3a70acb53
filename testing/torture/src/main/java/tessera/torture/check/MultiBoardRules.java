package tessera.torture.check;

import static tessera.torture.check.Promise.ATOMIC;
import static tessera.torture.check.Promise.NO_CYCLE;
import static tessera.torture.check.Promise.WHOLE_MOVES;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.torture.record.Entry;

/** The rules that span boards. They keep only the little that they need from each board. */
final class MultiBoardRules {
  /** A multi-board edit, and its {@code seq} on each board that applied it. */
  private static final class Move {
    final EditName name;
    final List<String> boards;
    final Map<String, Long> seqs = new TreeMap<>();
    final List<Move> before = new ArrayList<>();
    final List<Move> after = new ArrayList<>();
    int unorderedBefore;

    Move(SentEdit edit) {
      name = edit.name;
      boards = edit.boards;
    }

    @Override
    public String toString() {
      return name + " at " + seqs;
    }
  }

  private record Pair(String shown, String other) {}

  private final Map<EditName, Move> moves = new LinkedHashMap<>();
  private final Map<String, List<Observation>> reads = new TreeMap<>();
  private final List<BoardRecord.Cut> cuts = new ArrayList<>();
  private final Map<Entry.Backup, Map<String, Long>> backups = new LinkedHashMap<>();

  /** For two boards, the moves that they share, by their {@code seq} on the first. */
  private final Map<Pair, TreeMap<Long, Move>> shared = new HashMap<>();

  synchronized void add(BoardRecord board, Map<Entry.Backup, Long> saved) {
    saved.forEach(
        (backup, seq) -> backups.computeIfAbsent(backup, b -> new TreeMap<>()).put(board.id, seq));
    Move previous = null;
    for (var slot : board.order.slots.values()) {
      var edit = board.edits.get(slot.name());
      if (edit == null || !edit.isMultiBoard()) {
        continue;
      }
      var move = moves.computeIfAbsent(edit.name, unused -> new Move(edit));
      move.seqs.put(board.id, slot.seq());
      for (String other : edit.boards) {
        if (!other.equals(board.id)) {
          shared
              .computeIfAbsent(new Pair(board.id, other), unused -> new TreeMap<>())
              .put(slot.seq(), move);
        }
      }
      if (previous != null) {
        previous.after.add(move);
        move.before.add(previous);
        move.unorderedBefore++;
      }
      previous = move;
    }
    reads.put(board.id, board.observations.stream().filter(Observation::isRead).toList());
    cuts.addAll(board.cuts);
  }

  synchronized void check(Findings findings) {
    for (var move : moves.values()) {
      findings.require(
          ATOMIC,
          move.seqs.size() == move.boards.size(),
          "%s is not on all of %s",
          move,
          move.boards);
    }
    checkOrder(findings);
    cuts.forEach(cut -> checkCut(WHOLE_MOVES, cut, cut.seqs(), findings));
    backups.forEach((backup, seqs) -> checkCut(Promise.BACKUP, backup, seqs, findings));
    reads.keySet().forEach(board -> checkLaterReads(board, findings));
  }

  /** Kahn's topological sort. Any move that remains is on a cycle, or after one. */
  private void checkOrder(Findings findings) {
    var ready = new ArrayDeque<Move>();
    moves.values().stream().filter(move -> move.unorderedBefore == 0).forEach(ready::add);
    while (!ready.isEmpty()) {
      findings.require(NO_CYCLE, true, "");
      for (var next : ready.remove().after) {
        if (--next.unorderedBefore == 0) {
          ready.add(next);
        }
      }
    }
    moves.values().stream()
        .filter(move -> move.unorderedBefore > 0)
        .findFirst()
        .ifPresent(
            move ->
                findings.require(
                    NO_CYCLE, false, "each follows the next, in a ring: %s", cycleBefore(move)));
  }

  private static List<Move> cycleBefore(Move start) {
    var path = new LinkedHashSet<Move>();
    var move = start;
    while (path.add(move)) {
      move = move.before.stream().filter(m -> m.unorderedBefore > 0).findFirst().orElseThrow();
    }
    var walked = List.copyOf(path);
    return walked.subList(walked.indexOf(move), walked.size());
  }

  private void checkCut(Promise promise, Object cut, Map<String, Long> seqs, Findings findings) {
    for (var shown : seqs.entrySet()) {
      for (var other : seqs.entrySet()) {
        var moves = shared.get(new Pair(shown.getKey(), other.getKey()));
        var last = moves == null ? null : moves.floorEntry(shown.getValue());
        if (last != null) {
          long needed = last.getValue().seqs.getOrDefault(other.getKey(), 0L);
          findings.require(
              promise, other.getValue() >= needed, "%s splits %s", cut, last.getValue());
        }
      }
    }
  }

  /** Once any read has shown a move on another board, this board's default reads must show it. */
  private void checkLaterReads(String board, Findings findings) {
    var required = new HighestSeqSeen();
    reads.forEach(
        (other, readsThere) -> {
          var moves = shared.getOrDefault(new Pair(other, board), new TreeMap<>());
          for (var read : readsThere) {
            var last = moves.floorEntry(read.seq());
            if (last != null) {
              var move = last.getValue();
              required.raise(
                  read.got(), move.seqs.getOrDefault(board, 0L), List.of(other, read, move));
            }
          }
        });
    for (var read : reads.getOrDefault(board, List.of())) {
      var floor = required.before(read.sent());
      if (read.isFresh() && floor.seq() > 0) {
        findings.require(
            WHOLE_MOVES, read.seq() >= floor.seq(), "on %s, %s lacks %s", board, read, floor);
      }
    }
  }
}
