package tessera.control.recovery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.EditId;
import tessera.api.HalfMove.Unchecked;
import tessera.api.MultiBoardStep;
import tessera.api.Report.Tally;
import tessera.control.recovery.MoveCursor.Share;

/**
 * Finds the multi-board edits that name two boards, and that only one of them has.
 *
 * <p>Both boards tally those edits by the eras in which they voted. Where the tallies differ, the
 * two histories are read backwards until what remains of both has the same checksum. The work thus
 * depends on how much a loss has taken, and not on what came before or after it.
 *
 * <p>An edit that is under way is never taken for a half. A board applies an edit only after every
 * board has voted, so a tally that is read <em>later</em> on another board has the edit, or holds
 * it, or never will. The partner is asked both before and after the board, which gives that order
 * in each direction.
 */
public final class PairComparison {
  /** One comparison keeps no more edits than this in memory. */
  static final int MAX_UNMATCHED = 10_000;

  private record EraPair(long ofBoard, long ofPartner) {}

  /** Edits of either board, of which each cancels one with the same id from the other. */
  private static final class Unmatched {
    private final Map<EditId, ArrayDeque<Share>> byId = new LinkedHashMap<>();

    void add(Share share) {
      if (!cancel(share)) {
        byId.computeIfAbsent(share.id(), unused -> new ArrayDeque<>(1)).add(share);
      }
    }

    /** Removes the other board's share of the same edit, and returns whether there was one. */
    boolean cancel(Share share) {
      ArrayDeque<Share> same = byId.get(share.id());
      if (same == null || same.getFirst().board().equals(share.board())) {
        return false;
      }
      same.removeLast();
      if (same.isEmpty()) {
        byId.remove(share.id());
      }
      return true;
    }

    Stream<Share> all() {
      return byId.values().stream().flatMap(ArrayDeque::stream);
    }
  }

  private final BoardCaller caller;
  private final String board;
  private final String partner;
  private final Consumer<PairComparison> done;

  private final ArrayDeque<Search> searches = new ArrayDeque<>();
  private final Unmatched surplus = new Unmatched();
  private final Set<EditId> underWay = new HashSet<>();
  private final List<Unchecked> unchecked = new ArrayList<>();
  private boolean isComplete = true;
  private boolean isFull;

  public PairComparison(
      BoardCaller caller, String board, String partner, Consumer<PairComparison> done) {
    this.caller = caller;
    this.board = board;
    this.partner = partner;
    this.done = done;
  }

  String board() {
    return board;
  }

  String partner() {
    return partner;
  }

  /** Returns the board of this pair that does not have the share. */
  String lacking(Share share) {
    return share.board().equals(board) ? partner : board;
  }

  /** Returns the shares that the other board of the pair will never have. */
  Stream<Share> halves() {
    return surplus.all().filter(share -> !underWay.contains(share.id()));
  }

  /** Whether both boards have this edit or neither has, given that it was decided beforehand. */
  public boolean agreesOn(EditId id) {
    return isComplete && !underWay.contains(id) && !surplus.byId.containsKey(id);
  }

  List<Unchecked> unchecked() {
    return unchecked;
  }

  public void begin() {
    ask(partner, board, early -> ask(board, partner, own -> onTallies(early, own)));
  }

  private void ask(String asked, String about, Consumer<Tally> then) {
    caller.call(
        asked,
        new MultiBoardStep.Tally(asked, about),
        given -> {
          if (given instanceof Tally tally && !tally.hasOverflowed()) {
            underWay.addAll(tally.held());
            then.accept(tally);
          } else {
            markIncomplete(HalfMoveAudit.withoutTally(asked, given));
            done.accept(this);
          }
        });
  }

  private void onTallies(Tally early, Tally own) {
    noteOldEdits(board, own, early);
    noteOldEdits(partner, early, own);
    if (sumOf(early) == sumOf(own)) {
      done.accept(this);
      return;
    }
    ask(
        partner,
        board,
        late -> {
          Stream.concat(
                  own.runs().stream().map(run -> new EraPair(run.ownEra(), run.partnerEra())),
                  late.runs().stream().map(run -> new EraPair(run.partnerEra(), run.ownEra())))
              .distinct()
              .forEach(eras -> searches.add(new Search(eras, own, late, early.seq())));
          proceed();
        });
  }

  private static long sumOf(Tally tally) {
    return tally.runs().stream().mapToLong(Tally.Run::sum).sum();
  }

  private void noteOldEdits(String name, Tally tally, Tally other) {
    if (tally.hadLossBeforeCounting() && other.lacksOldEdits()) {
      unchecked.add(
          new Unchecked(name, "it may have lost moves from before the upgrade to disk format 11"));
    }
  }

  private void markIncomplete(Unchecked why) {
    isComplete = false;
    unchecked.add(why);
  }

  private void proceed() {
    while (!searches.isEmpty()) {
      if (!searches.getFirst().advance()) {
        return;
      }
      searches.removeFirst();
    }
    done.accept(this);
  }

  /** The search among the edits of one pair of eras. */
  private final class Search {
    private final List<Tally.Run> ownRuns;
    private final List<Tally.Run> partnersRuns;
    private final MoveCursor own;
    private final MoveCursor partners;
    private final long partnersEarlySeq;
    private final Unmatched unmatched = new Unmatched();
    private boolean hasOmitted;

    Search(EraPair eras, Tally ofBoard, Tally ofPartner, long partnersEarlySeq) {
      this.ownRuns = runsOf(ofBoard, eras.ofBoard(), eras.ofPartner());
      this.partnersRuns = runsOf(ofPartner, eras.ofPartner(), eras.ofBoard());
      this.own = new MoveCursor(caller, board, partner, ownRuns);
      this.partners = new MoveCursor(caller, partner, board, partnersRuns);
      this.partnersEarlySeq = partnersEarlySeq;
    }

    private static List<Tally.Run> runsOf(Tally tally, long ownEra, long partnerEra) {
      return tally.runs().stream()
          .filter(run -> run.ownEra() == ownEra && run.partnerEra() == partnerEra)
          .toList();
    }

    /** Returns false if it waits for a read, after which the comparison proceeds. */
    boolean advance() {
      while (!own.hasSameEditsLeftAs(partners)) {
        MoveCursor longer = own.count() >= partners.count() ? own : partners;
        if (longer.isExhausted()) {
          giveUp("the histories do not match the tallies");
          return true;
        } else if (longer.needsFetch()) {
          longer.fetch(PairComparison.this::proceed, this::onUnreadable);
          return false;
        }
        pass(longer.next());
      }
      unmatched.all().forEach(this::keep);
      if (hasOmitted) {
        giveUp("the halves are too many to list them all");
      }
      return true;
    }

    /** Once an edit has been omitted, no other is noted, as it could be that one's counterpart. */
    private void pass(Share share) {
      isFull |= unmatched.byId.size() + surplus.byId.size() >= MAX_UNMATCHED;
      if (!isFull) {
        unmatched.add(share);
      } else if (!unmatched.cancel(share) && !surplus.cancel(share)) {
        hasOmitted = true;
      }
    }

    private void keep(Share share) {
      surplus.add(share);
      if (share.board().equals(partner) && share.seq() > partnersEarlySeq) {
        underWay.add(share.id());
      }
    }

    /** What was found so far may match edits that were not read, so none of it is listed. */
    private void onUnreadable(String why) {
      giveUp(why);
      searches.removeFirst();
      proceed();
    }

    private void giveUp(String why) {
      markIncomplete(
          new Unchecked(
              partner,
              "of the moves between them, %s and %s, but %s"
                  .formatted(describe(board, ownRuns), describe(partner, partnersRuns), why)));
    }

    private static String describe(String name, List<Tally.Run> runs) {
      List<Tally.Span> spans = runs.stream().flatMap(run -> run.spans().stream()).toList();
      return spans.isEmpty()
          ? name + " has none"
          : name
              + " has "
              + runs.stream().mapToLong(Tally.Run::count).sum()
              + " from seq "
              + (spans.get(0).after() + 1)
              + " to "
              + spans.get(spans.size() - 1).last();
    }
  }
}
