package tessera.torture.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import tessera.torture.record.Entry.Action;
import tessera.torture.record.Entry.Loss;
import tessera.torture.record.Entry.Step;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;

/**
 * Judges a list-append workload. Every edit appends its {@code n} to a list on each of its boards,
 * so a board's last read shows which edit took each {@code seq}.
 */
final class AppendHistory {
  /** One edit, with the answers to all its attempts. */
  private record Edit(long n, List<String> boards, List<Exchange> attempts) {
    List<Exchange> outcomes() {
      return attempts.stream().filter(a -> a.is("confirmed") || a.is("rejected")).toList();
    }

    boolean mayHaveApplied() {
      return attempts.stream().noneMatch(a -> a.is("rejected"))
          && attempts.stream().anyMatch(a -> !a.is("refused") && !a.is("invalid"));
    }
  }

  /**
   * At an accepted loss {@code seq} jumps at least this far, and the list does not. A survivor's
   * last edits get the first numbers after the jump, and if there are any, the next number is left
   * out.
   */
  private static final long FIRST_SEQ_AFTER_LOSS = 1L << 40;

  private final Promise promise;
  private final Findings findings;
  private final Map<Long, Edit> edits = new TreeMap<>();

  /** By board, the {@code seq} of each edit that it holds. */
  private final Map<String, Map<Long, Long>> applied = new TreeMap<>();

  /** By its {@code n}, the client library that reported an edit as confirmed. */
  private final Map<Long, String> libraries = new HashMap<>();

  /** By its {@code n}, the edit that each attempt at an edit has named in {@code follows}. */
  private final Map<Long, Long> predecessors = new HashMap<>();

  /** By board, when the {@code accept-loss} that erased it was sent. */
  private final Map<String, Long> erasureOrdered = new HashMap<>();

  private AppendHistory(Promise promise, Findings findings) {
    this.promise = promise;
    this.findings = findings;
  }

  static void check(List<Step> steps, List<Loss> losses, Promise promise, Findings findings) {
    var history = new AppendHistory(promise, findings);
    var made = new TreeSet<String>();
    for (var step : steps) {
      if (step.action() == Action.EDIT) {
        var boards = List.copyOf(step.request().path("boards").propertyNames());
        history
            .edits
            .computeIfAbsent(
                Json.number(step.request(), "n"), n -> new Edit(n, boards, new ArrayList<>()))
            .attempts
            .add(step.exchange());
        if (step.request().has("follows")) {
          history.predecessors.put(
              Json.number(step.request(), "n"), Json.number(step.request(), "follows"));
        }
        if (step.request().has("library") && step.exchange().is("confirmed")) {
          history.libraries.put(Json.number(step.request(), "n"), step.exchange().server());
        }
      } else if (step.action() == Action.MAKE && step.exchange().is("ok")) {
        made.add(step.board());
      } else if (step.action() == Action.COMMAND && wasSalvaged(steps, step.board())) {
        history.erasureOrdered.put(step.board(), step.exchange().sent());
      }
    }
    for (String board : made) {
      var last = finalReads(steps, board);
      findings.require(Promise.COMPLETE, !last.isEmpty(), "%s was never read back", board);
      var served = last.stream().filter(read -> read.is("ok")).toList();
      if (!served.isEmpty()) {
        history.checkList(board, served);
        var lastRead = served.get(served.size() - 1);
        var itsLosses = losses.stream().filter(loss -> loss.board().equals(board)).toList();
        history.checkSurvival(board, lastRead, itsLosses);
        history.checkLibraryOrder(board, listOf(lastRead));
        history.checkPredecessors(board, listOf(lastRead));
        steps.stream()
            .filter(step -> step.action() == Action.SHOWN && step.board().equals(board))
            .forEach(step -> history.checkShown(step, listOf(lastRead), !itsLosses.isEmpty()));
      }
    }
    history.edits.values().forEach(history::checkEdit);
  }

  private static boolean wasSalvaged(List<Step> steps, String board) {
    return steps.stream().anyMatch(s -> s.action() == Action.SALVAGE && s.board().equals(board));
  }

  /** Returns a board's final reads in time order, or else its salvaged copies, the longest last. */
  private static List<Exchange> finalReads(List<Step> steps, String board) {
    var own = steps.stream().filter(step -> step.board().equals(board)).toList();
    var reads = own.stream().filter(step -> step.action() == Action.LAST_READ).map(Step::exchange);
    var copies =
        own.stream()
            .filter(step -> step.action() == Action.SALVAGE)
            .map(Step::exchange)
            .sorted(Comparator.comparingInt(copy -> listOf(copy).size()));
    return Stream.concat(reads, copies).toList();
  }

  /** Each read must be a prefix of the last. */
  private void checkList(String board, List<Exchange> reads) {
    var list = listOf(reads.get(reads.size() - 1));
    for (var read : reads) {
      requirePrefix(board, read, list);
    }
    var seqs = new HashMap<Long, Long>();
    applied.put(board, seqs);
    long seq = 0;
    for (long n : list) {
      seqs.putIfAbsent(n, ++seq);
      long first = seqs.getOrDefault(n, seq);
      var edit = edits.getOrDefault(n, new Edit(n, List.of(), List.of()));
      findings.require(
          promise, first == seq, "%s applied twice, at %s and %s: %s", board, first, seq, edit);
      findings.require(
          promise,
          edit.boards.contains(board) && edit.mayHaveApplied(),
          "%s holds edit %s, which was not sent there or was turned away: %s",
          board,
          n,
          edit);
    }
  }

  private void requirePrefix(String board, Exchange read, List<Long> list) {
    var shown = listOf(read);
    findings.require(
        promise,
        shown.size() <= list.size() && shown.equals(list.subList(0, shown.size())),
        "%s has two histories: %s",
        board,
        read);
  }

  /** What was shown before an accepted loss may have lost edits, and no lost edit is owed. */
  private void checkShown(Step step, List<Long> list, boolean hadLoss) {
    var read = step.exchange();
    long seq = Json.number(read.answer(), "seq");
    if (!hadLoss || seq >= FIRST_SEQ_AFTER_LOSS) {
      requirePrefix(step.board(), read, list);
    }
    long owed = Json.number(step.request(), "owed");
    findings.require(
        promise,
        (listOf(read).contains(owed) || !list.contains(owed))
            && seq >= Json.number(step.request(), "atLeast"),
        "%s is shown older than %s allows: %s",
        step.board(),
        step.request(),
        read);
    findings.require(
        promise, Json.number(read.answer(), "mismatches") <= 0, "a copy had diverged: %s", read);
  }

  /** Only a hold rejects an append, so an edit that is applied has its predecessor before it. */
  private void checkPredecessors(String board, List<Long> list) {
    var earlier = new HashSet<Long>();
    for (long n : list) {
      Long predecessor = predecessors.get(n);
      if (predecessor != null) {
        findings.require(
            promise,
            earlier.contains(predecessor),
            "on %s, edit %s does not follow edit %s",
            board,
            n,
            predecessor);
      }
      earlier.add(n);
    }
  }

  /** A library applies its edits in the order of their submission, which is that of {@code n}. */
  private void checkLibraryOrder(String board, List<Long> list) {
    var latest = new HashMap<String, Long>();
    for (long n : list) {
      String library = libraries.get(n);
      if (library != null) {
        findings.require(
            promise,
            latest.merge(library, n, Math::max) == n,
            "on %s, edit %s of %s was overtaken",
            board,
            n,
            library);
      }
    }
  }

  /**
   * After accept-loss, one contiguous suffix of the edits confirmed before it may be missing. An
   * edit of that suffix may survive at another {@code seq}: a sequencer that dies can have logged
   * it at a position which the next view gave to another edit. Such an edit was sent before the
   * survivor died, and lies between what the survivor had applied and the first later edit.
   */
  private void checkSurvival(String board, Exchange lastRead, List<Loss> losses) {
    var seqs = applied.getOrDefault(board, Map.of());
    long lostAt = losses.stream().mapToLong(Loss::at).max().orElse(Long.MIN_VALUE);
    long heldSeq = losses.stream().mapToLong(Loss::keptSeq).max().orElse(0);
    long killedAt = losses.stream().mapToLong(Loss::survivorKilledAt).max().orElse(Long.MIN_VALUE);
    long kept = heldSeq;
    long firstNewSeq =
        seqs.entrySet().stream()
            .filter(held -> wasFirstSentAfter(held.getKey(), killedAt))
            .mapToLong(Map.Entry::getValue)
            .min()
            .orElse(Long.MAX_VALUE);
    long skipped = Json.number(lastRead.answer(), "seq") - listOf(lastRead).size();
    var lost = new TreeMap<Long, Edit>();
    var editBySeq = new HashMap<Long, Long>();
    for (var edit : edits.values()) {
      for (var outcome : edit.outcomes()) {
        long seq = Json.number(outcome.answer().path("seqs"), board);
        if (seq == Json.ABSENT || outcome.got() > lastRead.sent()) {
          continue;
        }
        long first = editBySeq.computeIfAbsent(seq, unused -> edit.n);
        findings.require(
            promise, first == edit.n, "seq %s of %s is also edit %s: %s", seq, board, first, edit);
        boolean before = outcome.sent() < lostAt;
        long finalSeq = seqs.getOrDefault(edit.n, Json.ABSENT);
        if (seq >= FIRST_SEQ_AFTER_LOSS) {
          boolean isRenumbered = finalSeq == seq - skipped + 1 && finalSeq < firstNewSeq;
          seq -= isRenumbered && !losses.isEmpty() ? skipped - 1 : skipped;
        }
        boolean isInSurvivorsTail = finalSeq != seq && finalSeq > heldSeq && finalSeq < firstNewSeq;
        if (before && (finalSeq == Json.ABSENT || isInSurvivorsTail)) {
          lost.put(seq, edit);
        } else {
          findings.require(
              promise, finalSeq == seq, "%s lacks a confirmed edit at %s: %s", board, seq, edit);
          kept = before ? Math.max(kept, seq) : kept;
        }
      }
    }
    boolean isAnyMissing = lost.values().stream().anyMatch(edit -> !seqs.containsKey(edit.n));
    findings.require(Promise.COMPLETE, losses.isEmpty() || isAnyMissing, "%s lost no edit", board);
    if (!lost.isEmpty()) {
      findings.require(
          promise,
          lost.firstKey() > kept,
          "%s lost more than the suffix after %s: %s",
          board,
          kept,
          lost.firstEntry().getValue());
    }
  }

  private boolean wasFirstSentAfter(long n, long time) {
    var edit = edits.get(n);
    return edit != null && edit.attempts.stream().allMatch(attempt -> attempt.sent() >= time);
  }

  private void checkEdit(Edit edit) {
    for (var one : edit.outcomes()) {
      boolean agree = edit.outcomes().stream().allMatch(other -> mayBeOneOutcome(one, other));
      findings.require(promise, agree, "two outcomes: %s", edit);
    }
    var presence =
        edit.boards.stream()
            .filter(board -> applied.containsKey(board) && !mayBeHalfApplied(edit, board))
            .map(board -> applied.getOrDefault(board, Map.of()).containsKey(edit.n))
            .distinct();
    findings.require(promise, presence.count() <= 1, "applied on only some boards: %s", edit);
  }

  /** A loss may renumber an edit. {@link #checkSurvival} compares each number with the list. */
  private static boolean mayBeOneOutcome(Exchange one, Exchange other) {
    var seqs = one.answer().path("seqs");
    var otherSeqs = other.answer().path("seqs");
    return one.reason().equals(other.reason())
        && Set.copyOf(seqs.propertyNames()).equals(Set.copyOf(otherSeqs.propertyNames()))
        && seqs.propertyNames().stream()
            .allMatch(
                board -> mayBeOnePlace(Json.number(seqs, board), Json.number(otherSeqs, board)));
  }

  private static boolean mayBeOnePlace(long seq, long other) {
    return seq == other || (seq >= FIRST_SEQ_AFTER_LOSS) != (other >= FIRST_SEQ_AFTER_LOSS);
  }

  /** An {@code accept-loss} that erases a board may interrupt a multi-board edit for good. */
  private boolean mayBeHalfApplied(Edit edit, String board) {
    long ordered = erasureOrdered.getOrDefault(board, Long.MAX_VALUE);
    return edit.outcomes().isEmpty() && edit.attempts.stream().anyMatch(a -> a.got() > ordered);
  }

  private static List<Long> listOf(Exchange read) {
    var list = read.answer().path("state").path("list");
    return list.valueStream().map(n -> n.asLong(Json.ABSENT)).toList();
  }
}
