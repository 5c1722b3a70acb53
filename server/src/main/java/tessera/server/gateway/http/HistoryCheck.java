package tessera.server.gateway.http;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.app.Change;

/**
 * Reads the edits that a prepared change passes over. It is the one rule against half a move: a
 * change gets a warning if it brings back what a move took away, or takes away what a move brought,
 * or repeats one board's part of a move. Every warning needs its user's explicit consent.
 */
final class HistoryCheck {
  private static final int MAX_WARNINGS = 1_000;

  /** A trail needs every edit and not just the moves, so it covers only the latest. */
  private static final int TRAIL_EDITS = 10_000;

  /**
   * A board's edits after one {@code seq}, up to another.
   *
   * @param isOwn whether the change stands for these edits
   * @param counts leaves out edits that do not matter
   */
  record Span(String board, long after, long last, boolean isOwn, Predicate<Event.Edit> counts) {
    static Span of(String board, long after, long last) {
      return new Span(board, after, last, false, edit -> true);
    }
  }

  private final Errand errand;
  private final Change change;
  private final List<String> warnings = new ArrayList<>();
  private boolean isCharged;

  /** A revert is an edit, so a slow attempt must not make it invalid. */
  private boolean refusesIfLate;

  HistoryCheck(Errand errand, Change change) {
    this.errand = errand;
    this.change = change;
  }

  List<String> warnings() {
    return warnings;
  }

  /** A revert takes back all that lies between, so any move there counts, whatever it has done. */
  void findMovesInRevert(String board, long after, long last, Runnable then) {
    if (last - after > PastRequest.Filter.MAX_EXAMINED) {
      warnings.add(
          "over 100,000 edits, or a loss or a restore, lie between, and may include moves");
      then.run();
    } else {
      refusesIfLate = true;
      findMoves(new Moves(Span.of(board, after, last)), true, then);
    }
  }

  void findMoves(Span span, Runnable then) {
    var moves = new Moves(span);
    if (!change.mayHalveMoves()) {
      then.run();
    } else if (span.isOwn()) {
      findMoves(moves, false, then);
    } else {
      Runnable within = () -> findMoves(moves, false, then);
      // A ship that left before the change began may be in it too, as from an old file on a copy.
      follow(
          moves,
          () ->
              walkLatest(
                  span.board(),
                  span.after(),
                  PastRequest.Filter.MAX_EXAMINED,
                  true,
                  moves::add,
                  within));
    }
  }

  /**
   * Warns a change of a copy of what moves had brought to its source. Once the copy is applied,
   * nothing shows that a ship was only missing from an old file.
   */
  void findArrivalsIn(String source, long last, Runnable then) {
    var moves = new Moves(Span.of(source, PastRequest.OPEN, last));
    moves.ignored = Change.Harm.DOUBLES; // The apply finds those.
    walkLatest(
        source,
        change.mayHalveMoves() ? last : 0,
        PastRequest.Filter.MAX_EXAMINED,
        true,
        moves::add,
        () -> {
          moves.report(false);
          then.run();
        });
  }

  private void follow(Moves moves, Runnable then) {
    Change.Trail trail = change.trail().orElse(null);
    if (trail == null) {
      then.run();
      return;
    }
    moves.trail = trail;
    walkLatest(
        moves.span.board(),
        moves.span.last(),
        TRAIL_EDITS,
        false,
        edit -> trail.add(edit.seq(), edit.opsJson()),
        then);
  }

  /**
   * Visits so many edits up to a {@code seq}, or those that are kept. Running late is warned of.
   */
  private void walkLatest(
      String board,
      long last,
      int count,
      boolean isMovesOnly,
      Consumer<Event.Edit> visit,
      Runnable then) {
    if (last <= 0) {
      then.run();
      return;
    }
    long after = Math.max(PastRequest.OPEN, last - count);
    var isUnread = new boolean[1];
    Consumer<String> warnIfLate =
        why -> {
          if (errand.isHalfSpent()) {
            warnOfUnread(why);
          }
        };
    walk(
        Span.of(board, after, last),
        isMovesOnly,
        visit,
        warnIfLate.andThen(why -> isUnread[0] = after != PastRequest.OPEN),
        () ->
            walk(
                Span.of(board, isUnread[0] ? PastRequest.OPEN : last, last),
                isMovesOnly,
                visit,
                warnIfLate,
                then));
  }

  private void warnOfUnread(String why) {
    String warning = why + ", so this may take back half of a move";
    if (!warnings.contains(warning)) {
      warnings.add(warning);
    }
  }

  private void findMoves(Moves moves, boolean countsAll, Runnable then) {
    Span span = moves.span;
    walk(
        span,
        true,
        moves::add,
        this::warnOfUnread,
        () -> {
          moves.report(countsAll);
          then.run();
        });
  }

  /** Refuses the change if an edit has shifted what it has found by its place. */
  void requireNoShifts(Span span, Runnable then) {
    if (!change.reliesOnPlaces()) {
      then.run();
      return;
    }
    walk(
        span,
        false,
        edit ->
            change
                .shiftIn(edit.opsJson(), span.isOwn())
                .ifPresent(
                    what -> {
                      throw Errand.notPossible(
                          "edit %d of %s %s".formatted(edit.seq(), span.board(), what));
                    }),
        why -> {
          throw Errand.notPossible(why + ", so a place or a name may now mean something else");
        },
        then);
  }

  private void walk(
      Span span,
      boolean isMovesOnly,
      Consumer<Event.Edit> visit,
      Consumer<String> onUnread,
      Runnable then) {
    if (span.after() >= span.last()) {
      then.run();
      return;
    } else if (errand.isHalfSpent()) {
      String why = "the history of " + span.board() + " could not be read in time";
      if (refusesIfLate) {
        errand.refuse(why + "; try again, perhaps with a longer timeoutMs");
      } else {
        onUnread.accept(why);
        then.run();
      }
      return;
    }
    long unpaid = isCharged ? 0 : stepBytes();
    isCharged = true;
    // The change stays in memory for as long as the history takes.
    errand.keep(unpaid, () -> readPage(span, isMovesOnly, visit, onUnread, then));
  }

  private void readPage(
      Span span,
      boolean isMovesOnly,
      Consumer<Event.Edit> visit,
      Consumer<String> onUnread,
      Runnable then) {
    Consumer<String> giveUp = onUnread.andThen(unused -> then.run());
    long open = PastRequest.OPEN;
    errand.askUnlessGone(
        new PastRequest.Filter(
            span.board(), span.after(), Integer.MAX_VALUE, open, open, "", "", isMovesOnly, null),
        Answer.Edits.class,
        page -> {
          List<Event.Edit> edits =
              page.events().stream().filter(it -> it.seq() <= span.last()).toList();
          long next = page.next() == Answer.Edits.END ? span.last() : page.next();
          var rest = new Span(span.board(), next, span.last(), span.isOwn(), span.counts());
          errand.compute(
              workOn(edits),
              () -> {
                edits.stream().filter(span.counts()).forEach(visit);
                return rest;
              },
              it -> walk(it, isMovesOnly, visit, onUnread, then));
        },
        () -> giveUp.accept("the history of " + span.board() + " lacks some edits"));
  }

  private long workOn(List<Event.Edit> edits) {
    return edits.isEmpty()
        ? 0
        : edits.stream().mapToLong(it -> it.opsJson().length).sum() + stepBytes();
  }

  private long stepBytes() {
    return change.steps().stream().mapToLong(it -> it.length).sum();
  }

  /** The harm to each item, by the last move of it. */
  private final class Moves {
    private final Span span;
    private final Map<String, String> harms = new LinkedHashMap<>();
    private Event.@Nullable Edit first;
    private boolean hasMore;
    Change.@Nullable Trail trail;
    Change.Harm ignored = Change.Harm.NONE;

    Moves(Span span) {
      this.span = span;
    }

    void add(Event.Edit move) {
      if (first == null) {
        first = move;
      }
      (trail == null
              ? change.harmTo(move.opsJson(), span.isOwn())
              : trail.harmTo(move.seq(), move.opsJson()))
          .forEach(
              (item, harm) -> {
                harms.remove(item);
                if (harm == ignored) {
                  return;
                } else if (move.seq() <= span.after() && harm != Change.Harm.DOUBLES) {
                  return; // The user has seen what such a move brought, and means to cancel it.
                }
                if (harm != Change.Harm.NONE && harms.size() < MAX_WARNINGS) {
                  harms.put(item, describe(move, item, harm));
                } else {
                  hasMore |= harm != Change.Harm.NONE;
                }
              });
    }

    private String describe(Event.Edit move, String item, Change.Harm harm) {
      String others = String.join(" or ", move.with());
      boolean hasArrived = (harm == Change.Harm.DOUBLES) == span.isOwn();
      String way =
          harm == Change.Harm.DOUBLES_OR_LOSES
              ? "between " + span.board() + " and " + others
              : hasArrived
                  ? "from " + others + " to " + span.board()
                  : "from " + span.board() + " to " + others;
      String result =
          switch (harm) {
            case DOUBLES -> "put it on two boards";
            case LOSES -> "leave it on no board";
            default -> "lose or double it";
          };
      return "edit %d of %s moved %s %s, so this may %s"
          .formatted(move.seq(), span.board(), item, way, result);
    }

    void report(boolean countsAll) {
      warnings.addAll(harms.values());
      if (hasMore) {
        warnings.add("still more has been moved to or from " + span.board());
      } else if (countsAll && harms.isEmpty() && first != null) {
        warnings.add(
            "edit %d of %s is a move with %s, of which this takes back only half"
                .formatted(first.seq(), span.board(), String.join(", ", first.with())));
      }
    }
  }
}
