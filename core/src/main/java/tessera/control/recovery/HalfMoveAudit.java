package tessera.control.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.HalfMove;
import tessera.api.HalfMove.Unchecked;
import tessera.api.MultiBoardStep;
import tessera.api.Report;
import tessera.api.Request;
import tessera.control.recovery.MoveCursor.Share;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryMirror;
import tessera.discovery.BoardResolver;
import tessera.routing.TimeoutQueue;

/**
 * Lists the {@link HalfMove}s that name one board, on a server whose mirror is whole. Nothing is
 * stored: each list comes from {@linkplain PairComparison comparing} the board with others.
 *
 * <p>Only a loss halves a move, so nothing is compared unless the board or one of its partners may
 * have had one. A board that has had a loss may have forgotten its partners too, and is compared
 * with every board. A restored board has the partners with which it had a half before its backup.
 */
public final class HalfMoveAudit {
  private static final int MAX_COMPARISONS_UNDER_WAY = 32;
  private static final int MAX_UNCHECKED_SHOWN = 100;

  /** Longer than a board's failover. */
  private static final long CALL_NANOS = SECONDS.toNanos(2);

  private record Pair(String board, String partner) {}

  /** A client may use an edit's name again once the boards have forgotten it. */
  private record Move(EditId id, Set<String> boards) {}

  private record Whereabouts(Map<String, Long> appliedOn, Set<String> missingFrom) {
    boolean isKnownOf(String board) {
      return appliedOn.containsKey(board) || missingFrom.contains(board);
    }
  }

  private final String board;
  private final DirectoryMirror mirror;
  private final BoardResolver resolver;
  private final TimeoutQueue deadlines;
  private final BiConsumer<List<HalfMove>, List<Unchecked>> done;
  private final TimeoutQueue.Deadline deadline;

  private final Map<Move, Whereabouts> found = new LinkedHashMap<>();
  private final Set<Unchecked> unchecked = new LinkedHashSet<>();

  /** The boards whose answer or comparison is still to come. */
  private final Set<String> awaited = new LinkedHashSet<>();

  private boolean isDone;

  /** Prepares an audit that ends exactly once, by the deadline. */
  public HalfMoveAudit(
      String board,
      DirectoryMirror mirror,
      BoardResolver resolver,
      TimeoutQueue deadlines,
      long deadlineNanos,
      BiConsumer<List<HalfMove>, List<Unchecked>> done) {
    this.board = board;
    this.mirror = mirror;
    this.resolver = resolver;
    this.deadlines = deadlines;
    this.done = done;
    this.deadline = deadlines.at(deadlineNanos, this::finish);
  }

  public void begin() {
    noteWhatNoComparisonShows();
    if (!isComparable(board) || !(isRestored() || mayAnyHaveHadLoss())) {
      finish();
      return;
    }
    awaited.add(board);
    call(
        board,
        new MultiBoardStep.Tally(board, MultiBoardStep.Tally.ALL),
        given -> {
          awaited.remove(board);
          if (given instanceof Report.Tally tally && !tally.hasOverflowed()) {
            if (isRestored() && tally.isCarriedOver() == null) {
              unchecked.add(
                  new Unchecked(
                      board, "it was restored from a backup that may lack its earlier half moves"));
            }
            compareWith(possiblePartners(tally));
          } else {
            unchecked.add(withoutTally(board, given));
            finish();
          }
        });
  }

  private void noteWhatNoComparisonShows() {
    BoardEntry entry = mirror.directory().board(board);
    if (entry != null && entry.isDisplaced()) {
      unchecked.add(new Unchecked(board, "it has lost the name by which other boards knew it"));
    }
  }

  private boolean isRestored() {
    BoardEntry entry = mirror.directory().board(board);
    return entry != null && entry.restoredBytes() != null;
  }

  /** A tally does not name the partners of the edits that it has not counted. */
  private List<String> possiblePartners(Report.Tally tally) {
    if (!tally.lacksOldEdits()) {
      return tally.partners();
    }
    Stream<String> all = mirror.directory().boards().stream().map(BoardEntry::name);
    return Stream.concat(tally.partners().stream(), all.filter(this::mayHaveHadLoss)).toList();
  }

  static Unchecked withoutTally(String name, Answer given) {
    return new Unchecked(
        name,
        given instanceof Report.Tally
            ? "it has shared moves with too many boards to keep count"
            : "it did not answer, or has no majority");
  }

  private void compareWith(List<String> partners) {
    Directory directory = mirror.directory();
    partners.stream()
        .filter(directory::isWrittenOff)
        .forEach(name -> unchecked.add(new Unchecked(name, "it was lost with all of its copies")));
    Stream<String> others =
        mayHaveHadLoss(board)
            ? Stream.concat(partners.stream(), directory.boards().stream().map(BoardEntry::name))
            : isRestored() || partners.stream().anyMatch(this::mayHaveHadLoss)
                ? partners.stream()
                : Stream.empty();
    new Round(
            others
                .distinct()
                .filter(other -> !other.equals(board))
                .map(other -> new Pair(board, other)),
            comparison ->
                comparison.halves().forEach(share -> add(share, comparison.lacking(share))),
            this::locateOtherShares)
        .proceed();
  }

  private void add(Share share, String lacking) {
    Move move = moveOf(share);
    if (found.size() == PairComparison.MAX_UNMATCHED && !found.containsKey(move)) {
      unchecked.add(new Unchecked(board, "it has more half-applied moves than can be listed"));
      return;
    }
    Whereabouts known =
        found.computeIfAbsent(move, unused -> new Whereabouts(new TreeMap<>(), new TreeSet<>()));
    known.appliedOn().put(share.board(), share.seq());
    known.missingFrom().add(lacking);
  }

  private static Move moveOf(Share share) {
    var boards = new TreeSet<>(share.with());
    boards.add(share.board());
    return new Move(share.id(), boards);
  }

  /** Any further board of a move has it if it differs in that from a board that lacks it. */
  private void locateOtherShares() {
    var questions = new LinkedHashMap<Pair, List<Move>>();
    found.forEach(
        (move, known) -> {
          String lacking = known.missingFrom().iterator().next();
          for (String other : move.boards()) {
            if (!known.isKnownOf(other)) {
              questions
                  .computeIfAbsent(new Pair(lacking, other), unused -> new ArrayList<>())
                  .add(move);
            }
          }
        });
    new Round(
            questions.keySet().stream(),
            comparison -> {
              comparison
                  .halves()
                  .filter(share -> found.containsKey(moveOf(share)))
                  .forEach(share -> add(share, comparison.lacking(share)));
              var pair = new Pair(comparison.board(), comparison.partner());
              for (Move move : questions.getOrDefault(pair, List.of())) {
                Whereabouts known = found.get(move);
                if (known != null && comparison.agreesOn(move.id())) {
                  known.missingFrom().add(pair.partner());
                }
              }
            },
            this::finish)
        .proceed();
  }

  /** The directory does not record whether a deleted board had one. */
  private boolean mayAnyHaveHadLoss() {
    Directory directory = mirror.directory();
    return directory.retiredAfter("").findAny().isPresent()
        || directory.boards().stream().anyMatch(entry -> entry.roster().era() > 0)
        || directory.mayLackEras();
  }

  /** An adoption may have set aside an era of a board that the directory lists in its first. */
  private boolean mayHaveHadLoss(String name) {
    BoardEntry entry = mirror.directory().board(name);
    return entry == null || entry.roster().era() > 0 || mirror.directory().mayLackEras();
  }

  private boolean isComparable(String name) {
    BoardEntry entry = mirror.directory().board(name);
    return entry != null
        && !entry.isDirectory()
        && !entry.isDisplaced()
        && !entry.isClosing()
        && entry.founding() == null;
  }

  private void call(String name, Request request, Consumer<Answer> answer) {
    resolver.submit(
        name,
        request,
        deadlines.nanos() + CALL_NANOS,
        reply -> {
          if (!isDone) {
            answer.accept(reply.answer());
          }
        });
  }

  private void finish() {
    if (isDone) {
      return;
    }
    isDone = true;
    deadline.cancel();
    awaited.forEach(
        name ->
            unchecked.add(
                new Unchecked(
                    name, "the time ran out; a longer timeoutMs in the HTTP request may help")));
    List<Unchecked> shown = new ArrayList<>(unchecked.stream().limit(MAX_UNCHECKED_SHOWN).toList());
    if (unchecked.size() > shown.size()) {
      shown.add(
          new Unchecked(board, unchecked.size() - shown.size() + " more boards are unchecked"));
    }
    done.accept(
        found.entrySet().stream()
            .sorted(Comparator.comparing(each -> each.getKey().id()))
            .map(each -> describe(each.getKey(), each.getValue()))
            .toList(),
        shown);
  }

  private static HalfMove describe(Move move, Whereabouts known) {
    return new HalfMove(
        move.id().subject(),
        move.id().client(),
        move.id().n(),
        known.appliedOn(),
        List.copyOf(known.missingFrom()),
        move.boards().stream().filter(name -> !known.isKnownOf(name)).toList());
  }

  /** Runs comparisons, a few at a time. */
  private final class Round {
    private final ArrayDeque<Pair> waiting = new ArrayDeque<>();
    private final Consumer<PairComparison> each;
    private final Runnable then;
    private int underWay;
    private boolean isStarting;

    Round(Stream<Pair> pairs, Consumer<PairComparison> each, Runnable then) {
      this.each = each;
      this.then = then;
      pairs.filter(pair -> isComparable(pair.partner())).forEach(waiting::add);
      waiting.forEach(pair -> awaited.add(pair.partner()));
    }

    /** A comparison may end within the call that begins it, so this is a loop. */
    void proceed() {
      isStarting = true;
      while (underWay < MAX_COMPARISONS_UNDER_WAY && !waiting.isEmpty()) {
        Pair pair = waiting.remove();
        underWay++;
        new PairComparison(HalfMoveAudit.this::call, pair.board(), pair.partner(), this::onCompared)
            .begin();
      }
      isStarting = false;
      if (underWay == 0) {
        then.run();
      }
    }

    private void onCompared(PairComparison comparison) {
      underWay--;
      awaited.remove(comparison.partner());
      unchecked.addAll(comparison.unchecked());
      each.accept(comparison);
      if (!isStarting) {
        proceed();
      }
    }
  }
}
