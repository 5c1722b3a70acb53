package tessera.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static tessera.sim.check.Violation.require;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.app.StateHash;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.Decree;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;

/**
 * Each board's history, as applied by the first replica to reach each point.
 *
 * <p>Searching for an order that explains the clients' record takes exponential time, while
 * checking a given order is linear. The fleet therefore supplies its order, and the checkers verify
 * it: it must be valid, identical on all replicas, and consistent with everything that clients saw.
 *
 * <p>An edit is kept under the {@code seq} at which it was applied. If an accepted loss has
 * renumbered it since, {@link #appliedSeq} leads from the number that clients are shown to that
 * one.
 */
public final class ReferenceHistory implements Observer {
  /** One applied edit, the view that it was applied in, and what the model makes of it. */
  record Step(Tag tag, Request.Edit edit, long view, NaivePlan.Outcome outcome) {}

  /** A view, and the {@code seq} at which it was delivered. */
  record Installed(List<ServerId> members, long seq) {}

  /** What one group has done. */
  private static final class Past {
    final TreeMap<Long, Step> steps = new TreeMap<>();

    /** The {@code seq}s to which it has jumped, at its start or after accepted losses. */
    final TreeSet<Long> jumps = new TreeSet<>(List.of(0L));

    /** The ends of the gaps in the numbers that clients are now shown, by their beginnings. */
    final TreeMap<Long, Long> gaps = new TreeMap<>();

    /** For each number that a renumbered edit was given, the one at which it was applied. */
    final Map<Long, Long> appliedSeqs = new HashMap<>();

    /** The numbers at which only survivors have applied edits, while they awaited their era. */
    final TreeSet<Long> uncertainSeqs = new TreeSet<>();

    /** The highest {@code seq} that it has had, even if that was lost. */
    long highestEver;

    /** For each part that was held when a loss renewed versions, the plan that it had tested. */
    final Map<Tag, NaivePlan> planBeforeRenewal = new HashMap<>();

    /** The plan after each of those jumps. */
    final Map<Long, NaivePlan> planAfterJump = new HashMap<>();

    /** The highest {@code seq} that no lost edit has had, since the last jump. */
    long certainSeq = Long.MAX_VALUE;

    /** The position of the latest message that carried each edit. */
    final Map<Tag, Long> lastPositions = new HashMap<>();

    final Map<Tag, Long> seqByTag = new HashMap<>();
    final TreeMap<Long, Installed> views = new TreeMap<>();
    final TreeMap<Long, Long> viewByPosition = new TreeMap<>();
    final Map<Long, StateHash> hashBySeq = new HashMap<>();
    final TreeMap<Long, Roster> rosters = new TreeMap<>();

    /** Those rosters and also forced ones, which take effect before any view contains them. */
    final Set<Roster> believed = new HashSet<>();

    void jumpTo(long seq, NaivePlan plan) {
      planAfterJump.put(seq, plan);
      highestEver = seq;
      jumps.add(seq);
    }

    long seq() {
      return Math.max(jumps.last(), steps.isEmpty() ? 0 : steps.lastKey());
    }
  }

  private static final String PROMISE = "a board applies the edits sent to it, one seq at a time";
  private static final String FRESH = "no seq is given twice";

  private static final Pattern RELATIVE_VERSION = Pattern.compile("(?<=\"ifVersion\":)-(\\d+)");

  private final Map<Tag, Request.Edit> sent = new HashMap<>();
  private final Map<ReplicaId, List<Tag>> holds = new HashMap<>();
  private final Map<String, NaivePlan> initialPlans = new HashMap<>();
  private final Map<String, ReplicaId> founders = new HashMap<>();
  private final Map<GroupId, Past> pasts = new HashMap<>();
  private final Map<ReplicaId, Integer> believedEras = new HashMap<>();

  private final Set<Tag> caughtByLoss = new HashSet<>();
  private boolean expectsRivalOrders;
  private final Set<StateHash> tampered = new HashSet<>();

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Request.Edit edit) {
      sent.putIfAbsent(Tag.of(edit), edit);
    } else if (call.request() instanceof Request.CreateBoard create) {
      initialPlans.computeIfAbsent(create.board(), unused -> NaivePlan.parse(create.initJson()));
    }
  }

  /** Stops following the boards' edits. See {@link AcceptedLosses#expectRivalOrders}. */
  public void expectRivalOrders() {
    expectsRivalOrders = true;
  }

  @Override
  public void onCreated(ReplicaId copy, String board) {
    // An abandoned founding may still get this far, but its group has a lower number.
    founders.merge(board, copy, (a, b) -> a.group().number() >= b.group().number() ? a : b);
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    Past past = past(copy.group());
    List<ServerId> members = view.members().stream().map(Member::server).sorted().toList();
    past.rosters.put(view.roster().epoch(), view.roster());
    past.views.putIfAbsent(view.number(), new Installed(members, past.seq()));
    past.viewByPosition.put(position, view.number());
  }

  @Override
  public void onMessage(ReplicaId copy, long position, byte[] message) {
    past(copy.group()).lastPositions.merge(Tag.firstIn(message), position, Math::max);
  }

  @Override
  public void onStartsAt(ReplicaId copy, long seq) {
    Past past = past(copy.group());
    Optional<String> board = boardOf(copy.group());
    if (!expectsRivalOrders && board.isPresent() && past.seq() == 0) {
      past.gaps.put(0L, seq);
      past.jumpTo(seq, plan(board.get(), 0));
    }
  }

  @Override
  public void onEraBegun(ReplicaId copy, View view, long lastSeq, long seq) {
    Past past = past(copy.group());
    if (expectsRivalOrders
        || boardOf(copy.group()).isEmpty()
        || (seq > lastSeq && past.jumps.contains(seq))) {
      return;
    }
    require(lastSeq == past.seq(), PROMISE, "%s began an era at seq %d", copy, lastSeq);
    long keptSeq = Math.min(lastSeq, Math.max(view.certainProgress(), past.jumps.last()));
    long renumbered = lastSeq - keptSeq;
    long firstSeq = renumbered == 0 ? seq : seq - renumbered - 1;
    requireFresh(copy, view, firstSeq);
    require(
        keptSeq <= past.certainSeq,
        "no version means two things",
        "%s keeps the versions up to %d, but lost edits had those after %d",
        copy,
        keptSeq,
        past.certainSeq);
    past.certainSeq = Long.MAX_VALUE;
    past.gaps.put(keptSeq, firstSeq);
    for (long i = 1; i <= renumbered; i++) {
      past.appliedSeqs.put(firstSeq + i, keptSeq + i);
    }
    if (renumbered > 0) {
      past.gaps.put(seq - 1, seq);
    }
    NaivePlan plan = plan(boardOf(copy.group()).orElseThrow(), lastSeq);
    holds
        .getOrDefault(copy, List.of())
        .forEach(tag -> past.planBeforeRenewal.putIfAbsent(tag, plan));
    past.jumpTo(seq, plan.renewed(keptSeq, seq));
    past.views.computeIfPresent(view.number(), (unused, was) -> new Installed(was.members(), seq));
  }

  @Override
  public void onHolding(ReplicaId copy, long seq, List<Tag> held) {
    holds.put(copy, held);
  }

  /** Only a board that is beyond its era's range already may go on from another number. */
  private void requireFresh(ReplicaId copy, View view, long firstSeq) {
    Past past = past(copy.group());
    require(
        past.highestEver < firstSeq && firstSeq < 1L << 53,
        FRESH,
        "%s goes on from seq %d, but the board has had %d",
        copy,
        firstSeq,
        past.highestEver);
    Decree decree = view.roster().decree();
    long range = view.roster().era() * (1L << 40);
    long expected = range + (decree == null ? 0 : decree.offset());
    require(
        past.seq() >= range || firstSeq == expected,
        FRESH,
        "%s goes on from seq %d instead of %d",
        copy,
        firstSeq,
        expected);
  }

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    Past past = past(group);
    if (past.steps.higherKey(seq) != null) {
      past.certainSeq = Math.min(past.certainSeq, seq);
    }
    var touched = new HashSet<Tag>();
    past.steps.tailMap(seq, false).values().forEach(step -> touched.add(step.tag()));
    past.lastPositions.forEach((tag, last) -> touched.add(last > position ? tag : Tag.NONE));
    past.steps.tailMap(seq, false).clear();
    past.jumps.tailSet(seq, false).clear();
    past.gaps.values().removeIf(end -> end > seq);
    past.uncertainSeqs.tailSet(seq, false).clear();
    past.seqByTag.values().removeIf(lost -> lost > seq);
    past.hashBySeq.keySet().removeIf(lost -> lost > seq);
    Map<Long, Long> lostViews = past.viewByPosition.tailMap(position, false);
    lostViews.values().forEach(past.views::remove);
    lostViews.clear();
    sent.forEach(
        (tag, edit) -> {
          if (edit.parts().size() > 1 && touched.contains(tag) && !past.seqByTag.containsKey(tag)) {
            caughtByLoss.add(tag);
          }
        });
  }

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag tag) {
    Past past = past(copy.group());
    if (seq > past.jumps.last() && !awaitsEra(copy)) {
      past.uncertainSeqs.remove(seq);
    }
    if (expectsRivalOrders || !initialPlans.containsKey(board) || past.steps.containsKey(seq)) {
      return;
    }
    Request.Edit edit = sent.get(tag);
    if (edit == null || !boardsOf(edit).contains(board)) {
      throw new Violation(PROMISE, copy + " applied " + tag + ", which nobody sent to " + board);
    }
    require(seq == past.seq() + 1, PROMISE, "%s jumped to seq %d", copy, seq);
    NaivePlan.Outcome outcome = plan(board, seq - 1).apply(resolvedOpsOn(board, edit), seq);
    NaivePlan whenHeld = past.planBeforeRenewal.get(tag);
    if (whenHeld != null && outcome.objections().contains("changed")) {
      outcome = plan(board, seq - 1).apply(opsOn(board, edit), seq, whenHeld);
    }
    past.steps.put(seq, new Step(tag, edit, past.views.lastKey(), outcome));
    past.highestEver = Math.max(past.highestEver, seq);
    past.seqByTag.put(tag, seq);
    if (awaitsEra(copy)) {
      past.uncertainSeqs.add(seq);
    }
  }

  /** Whether the replica has heard of a later era than any view has begun. */
  private boolean awaitsEra(ReplicaId copy) {
    int begun = roster(copy.group()).map(Roster::era).orElse(0);
    return believedEras.getOrDefault(copy, copy.roster().era()) > begun;
  }

  @Override
  public void onBelieves(ReplicaId copy, Roster installed) {
    past(copy.group()).believed.add(installed);
    believedEras.put(copy, installed.era());
  }

  @Override
  public void onState(ReplicaId copy, long seq, StateHash hash) {
    past(copy.group()).hashBySeq.putIfAbsent(seq, hash);
  }

  @Override
  public void onTamperedState(StateHash hash) {
    tampered.add(hash);
  }

  /** The group that holds the board, once one has made it. */
  public Optional<GroupId> group(String board) {
    return Optional.ofNullable(founders.get(board)).map(ReplicaId::group);
  }

  /** The roster of the latest view that any replica has delivered. */
  public Optional<Roster> roster(String board) {
    return Optional.ofNullable(founders.get(board))
        .map(founder -> roster(founder.group()).orElse(founder.roster()));
  }

  public Optional<Roster> roster(GroupId group) {
    return Optional.ofNullable(past(group).rosters.lastEntry()).map(Map.Entry::getValue);
  }

  /** Returns the highest {@code seq} that any replica has reached. */
  public long seq(String board) {
    return past(board).seq();
  }

  public List<Tag> edits(String board) {
    return edits(board, seq(board));
  }

  /** The board's edits up to that {@code seq}. */
  public List<Tag> edits(String board, long seq) {
    return steps(board, seq).stream().map(Step::tag).toList();
  }

  /** Returns the number under which the board's next edit after this {@code seq} is now shown. */
  long seqAfter(String board, long seq) {
    Long end = past(board).gaps.get(seq);
    return end == null ? seq + 1 : seqAfter(board, end);
  }

  /** Returns the {@code seq} at which the board applied the edit that is shown under this one. */
  long appliedSeq(String board, long shownSeq) {
    return past(board).appliedSeqs.getOrDefault(shownSeq, shownSeq);
  }

  /** Works likewise for a state. The one before renumbered edits has a new number too. */
  long appliedStateSeq(String board, long shownSeq) {
    Long next = past(board).appliedSeqs.get(shownSeq + 1);
    return next != null ? next - 1 : appliedSeq(board, shownSeq);
  }

  boolean hasHadLoss(String board) {
    return rostersOf(board).stream().anyMatch(roster -> roster.era() > 0);
  }

  /** Returns the answer to an edit with each of its numbers replaced by {@link #appliedSeq}. */
  Answer asApplied(Answer answer) {
    if (answer instanceof Answer.Confirmed confirmed) {
      var seqs = new TreeMap<>(confirmed.seqs());
      seqs.replaceAll(this::appliedSeq);
      return new Answer.Confirmed(seqs);
    } else if (answer instanceof Answer.Rejected no) {
      long seq = appliedSeq(no.board(), no.seq());
      return new Answer.Rejected(no.board(), seq, no.reason(), no.message());
    }
    return answer;
  }

  /**
   * Whether only the survivors of an accepted loss have applied an edit at this {@code seq}, before
   * their era began. For all that they knew, the lost servers had given it to another edit.
   */
  boolean isUncertain(String board, long seq) {
    return past(board).uncertainSeqs.contains(seq);
  }

  Step step(String board, long seq) {
    Step step = past(board).steps.get(seq);
    require(step != null, PROMISE, "no replica of %s has seq %d", board, seq);
    return requireNonNull(step);
  }

  Collection<Step> steps(String board, long seq) {
    require(seq <= seq(board), PROMISE, "no replica of %s has seq %d", board, seq);
    return past(board).steps.headMap(seq, true).values();
  }

  /** Whether the board had applied the edit by that {@code seq}. */
  boolean shows(String board, long seq, Tag edit) {
    return past(board).seqByTag.getOrDefault(edit, Long.MAX_VALUE) <= seq;
  }

  /**
   * Whether this multi-board edit was in the entries that one of its boards lost, and is not among
   * the edits that the board kept. Only such an edit may be applied on some of its boards.
   */
  boolean isCaughtByLoss(Tag edit) {
    return caughtByLoss.contains(edit);
  }

  /** Whether the replica is of the board, and not of a founding that was given up. */
  boolean isCurrent(ReplicaId copy, String board) {
    return isBoard(board) && group(board).equals(Optional.of(copy.group()));
  }

  /** The board that the group holds, if it is a board's. */
  Optional<String> boardOf(GroupId group) {
    return initialPlans.keySet().stream()
        .filter(board -> group(board).equals(Optional.of(group)))
        .findAny();
  }

  /** Returns the board's rosters so far, including forced ones. */
  Set<Roster> rostersOf(String board) {
    return past(board).believed;
  }

  /** The first attempt at an edit. Others differ from it in their {@code at} at most. */
  Request.Edit edit(Tag tag) {
    Request.Edit edit = sent.get(tag);
    if (edit == null) {
      throw new Violation(PROMISE, "nobody sent " + tag);
    }
    return edit;
  }

  NaivePlan plan(String board, long seq) {
    if (past(board).jumps.contains(seq)) {
      return requireNonNull(
          seq == 0 ? initialPlans.get(board) : past(board).planAfterJump.get(seq));
    }
    return step(board, seq).outcome().plan();
  }

  @Nullable StateHash hash(String board, long seq) {
    return past(board).hashBySeq.get(seq);
  }

  @Nullable Installed view(String board, long number) {
    return past(board).views.get(number);
  }

  boolean isBoard(String name) {
    return initialPlans.containsKey(name);
  }

  boolean isTampered(StateHash hash) {
    return tampered.contains(hash);
  }

  static List<String> boardsOf(Request.Edit edit) {
    return edit.parts().stream().map(Request.Part::board).toList();
  }

  /** The boards that an answer shows whole: one for a read, several for a cut, and else none. */
  static List<Event.Snapshot> snapshotsIn(Answer answer) {
    if (answer instanceof Answer.Found found) {
      return List.of(found.snapshot());
    }
    return answer instanceof Answer.Cut cut ? cut.boards() : List.of();
  }

  static byte[] opsOn(String board, Request.Edit edit) {
    return edit.parts().stream()
        .filter(part -> part.board().equals(board))
        .findFirst()
        .orElseThrow()
        .opsJson();
  }

  /**
   * Returns the operations with each relative version replaced by the {@code seq} that it means.
   */
  byte[] resolvedOpsOn(String board, Request.Edit edit) {
    if (edit.follows() == 0) {
      return opsOn(board, edit);
    }
    return RELATIVE_VERSION
        .matcher(new String(opsOn(board, edit), UTF_8))
        .replaceAll(n -> Long.toString(seqOf(board, edit.client(), Long.parseLong(n.group(1)))))
        .getBytes(UTF_8);
  }

  private long seqOf(String board, String client, long n) {
    for (Map.Entry<Long, Step> step : past(board).steps.descendingMap().entrySet()) {
      Request.Edit edit = step.getValue().edit();
      if (edit.n() == n && edit.client().equals(client)) {
        return step.getKey();
      }
    }
    throw new Violation(PROMISE, "an edit was judged without edit " + n + " of " + client);
  }

  private Past past(String board) {
    return group(board).map(this::past).orElseGet(Past::new);
  }

  private Past past(GroupId group) {
    return pasts.computeIfAbsent(group, unused -> new Past());
  }
}
