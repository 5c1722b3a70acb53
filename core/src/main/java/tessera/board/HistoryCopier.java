package tessera.board;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Answer.Lacking.Why;
import tessera.api.Command;
import tessera.api.EraId;
import tessera.api.Report;
import tessera.api.Request;
import tessera.archive.Archive;
import tessera.archive.Entry;
import tessera.archive.Ranges;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.history.EditHistory;
import tessera.board.history.HistoryPage;
import tessera.board.history.Origin;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.SeqJumps;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Holding;
import tessera.runtime.Clock;

/**
 * Copies from a board's peers the edits that its history lacks, because the replica was filled from
 * a snapshot or its archive was damaged. Without that, the history would be gone when every replica
 * has been replaced.
 *
 * <p>A copy goes over all that is missing in passes, and is never given up. Edits that every other
 * member has said that it lacks, and that no former member or kept copy lends, are <em>lost</em>:
 * nobody waits for them any more, but they are still asked for now and then. A member that is
 * silent may have them, however long that lasts. It is passed over only if they have expired.
 *
 * <p>A replica that is catching up copies too, since it may never meet a majority. It only takes
 * what its peers give, and leaves every conclusion from a lack until it has caught up.
 *
 * <p>A {@linkplain Plan#isSpareCopy spare copy} is made in the background: while no other is, in a
 * quarter of the time, and only into room that the disk can spare.
 *
 * <p>A few boards are copied at a time. One whose peers do not answer makes way for the others.
 * While pages do arrive, a copy also asks all peers for the pages that follow. Only the answers for
 * the first page decide anything: one that was asked for ahead and has not come is asked for again.
 */
public final class HistoryCopier {
  /** Sends a request to one replica, and answers exactly once. */
  public interface Sender {
    void send(
        ServerId peer,
        GroupId group,
        Request.HistoryCopy request,
        long deadlineNanos,
        Consumer<Answer> answer);
  }

  /** Asks the kept copies of the board that the wish names, and answers exactly once. */
  public interface Lender {
    void lend(Command.BorrowEdits wish, Consumer<Answer> answer);
  }

  /** Sends a command to one lane, and answers exactly once. */
  public interface Caller {
    void call(ServerId lane, Command command, long deadlineNanos, Consumer<Answer> answer);
  }

  /** What the fleet's plan for a board means for its history. */
  public interface Plan {
    /** Whether a peer's disk is known not to return, so that it need not answer. */
    boolean isGivenUp(ServerId peer);

    /**
     * Returns the servers that are off the roster, and are expected back with their history. It
     * returns nothing while this server's view of the directory is too old to tell.
     */
    default Optional<List<ServerId>> absenteesOf(Group group) {
      return Optional.of(List.of());
    }

    default boolean isUp(ServerId server) {
      return true;
    }

    /** Whether this replica is a stand-in, and a majority has the whole history without it. */
    default boolean isSpareCopy(Group group) {
      return false;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(HistoryCopier.class);
  private static final Answer NOT_NOW = BoardRefusals.overloaded("that history is being copied");
  private static final int MAX_BOARDS_AT_ONCE = 4;
  private static final int MAX_GAPS_SHOWN = 16;
  private static final int FIRST_PAGE_EDITS = 32;

  /** What a page should have before compression. Its arrays then stay small for the collector. */
  private static final int PAGE_BYTES = 320 << 10;

  /** The pages that all copies have under way, with the smallest heap and with a large one. */
  private static final int FEWEST_PAGES = 12;

  private static final int MOST_PAGES = 24;

  /** After a round that takes longer, fewer pages are asked for. More would only queue. */
  private static final long ROUND_NANOS = SECONDS.toNanos(1);

  /**
   * A small first page that takes longer is followed by a rest. On a narrow path, the other members
   * may still be sending the view that has brought this replica in.
   */
  private static final long QUICK_NANOS = MILLISECONDS.toNanos(50);

  /** This is long, so that a slow link is not asked twice. A failed peer ends the wait sooner. */
  static final long PAGE_NANOS = MINUTES.toNanos(2);

  private static final long RETRY_NANOS = SECONDS.toNanos(1);
  private static final long PUT_OFF_NANOS = SECONDS.toNanos(2);

  /** After each round, a spare copy rests this many times as long. */
  private static final int RESTS_PER_SPARE_ROUND = 3;

  private static final long WRITE_NANOS = MILLISECONDS.toNanos(50);

  /** The wait after a pass that has failed doubles so many times. */
  private static final int MAX_DOUBLINGS = 4;

  /** The same if only lost edits are left. A new view ends either wait. */
  private static final int MAX_DOUBLINGS_IF_LOST = 10;

  private final ServerId self;
  private final BoardTable boards;
  private final Archive archive;
  private final Sender sender;
  private final Plan plan;
  private final Counter lostEdits;
  private final Clock clock;
  private final Clock.Timer starter;
  private final Clock.Timer announcer;
  private final Map<GroupId, Copy> unfinished = new HashMap<>();
  private final Set<GroupId> incomplete = new HashSet<>();
  private final Queue<Copy> due = new ArrayDeque<>();
  private final Set<Copy> dueSpares = new LinkedHashSet<>();
  private int running;
  private long nextSpareNanos = Long.MIN_VALUE;

  /** A lane's first pages are small, since a link finds a narrow path only by losing datagrams. */
  private int firstPageEdits = 1;

  private Runnable listener = () -> {};
  private Lender lender = (wish, answer) -> answer.accept(new Answer.Edits(List.of()));
  private Caller caller = (lane, command, deadline, answer) -> answer.accept(NOT_NOW);

  /** Create it before any listener of the table that asks whether it {@link #isBusy}. */
  public HistoryCopier(
      ServerId self, BoardTable boards, Sender sender, Plan plan, Clock clock, Metrics metrics) {
    this.plan = plan;
    this.lostEdits =
        metrics.counter(
            "history_edits_lost_total", "Edits that were found in no replica's history.");
    this.self = self;
    this.boards = boards;
    this.archive = boards.archive();
    this.sender = sender;
    this.clock = clock;
    this.starter = clock.timer(this::startSome);
    this.announcer = clock.timer(() -> listener.run());
    boards.addListener(this::onChanged);
    boards.setHistoryListener(this::onChanged);
    boards.addCloseListener(this::onClosed);
    boards.usePeerPages(new PeerPageReader(self, sender, clock));
  }

  /**
   * Whether any replica {@linkplain EditHistory#isIncomplete has yet to complete its history}. A
   * spare copy does not count, since it may wait for room or for its absentee.
   */
  public boolean isBusy() {
    return !incomplete.isEmpty();
  }

  /** The listener is called when a copy has ended. */
  public void setListener(Runnable listener) {
    this.listener = listener;
  }

  public void useLender(Lender lender) {
    this.lender = lender;
  }

  public void useCaller(Caller caller) {
    this.caller = caller;
  }

  /** Answers a member that asks this lane as a former one. */
  public void onRecall(Command.RecallEdits wish, Consumer<Answer> answer) {
    if (boards.get(new GroupId(wish.group())) != null) {
      answer.accept(NOT_NOW);
    } else {
      boards.parkedHistories().lend(wish, answer);
    }
  }

  /**
   * Answers a former member. This replica has applied all that the other had, once it has delivered
   * a view without it. It says that it has reached its {@code seq} if it has all those edits, and
   * that it lacks some if it has given them up before they expired. It refuses while it wants any.
   */
  public Answer onOffer(Command.OfferEdits offer) {
    Board board = boards.get(new GroupId(offer.group()));
    if (board == null
        || !board.canAnswer()
        || !board.isWorking()
        || board.group().isLeaving()
        || board.group().view().roster().contains(offer.holder())) {
      return NOT_NOW;
    }
    Ranges offered = Ranges.NONE;
    for (int i = 1; i < offer.bounds().size(); i += 2) {
      offered = offered.plus(Ranges.of(offer.bounds().get(i - 1), offer.bounds().get(i)));
    }
    if (board.editHistory().lacksNoneOf(offered)) {
      return board.editHistory().hasGivenUpAnyOf(offered)
          ? new Answer.Lacking(0, Why.GONE)
          : new Answer.Reached(board.seq());
    }
    Copy copy = unfinished.get(board.group().id());
    if (copy != null) {
      copy.onOffer(offer.holder());
    }
    return NOT_NOW;
  }

  /** Returns the first stretches of edits that this replica has found to be lost. */
  public static List<Report.Gap> gapsOf(Board board) {
    return board.editHistory().lost().ranges().stream()
        .limit(MAX_GAPS_SHOWN)
        .map(range -> gapOf(board, range))
        .toList();
  }

  /** Returns the edits that this replica has cut for room, and that would not have expired yet. */
  public static Stream<Report.Gap> cutsOf(Board board) {
    return board.editHistory().cut().ranges().stream().map(range -> gapOf(board, range));
  }

  private static Report.Gap gapOf(Board board, Ranges.Range range) {
    return new Report.Gap(
        board.name(), board.jumps().seqOf(range.after() + 1), board.jumps().seqOf(range.last()));
  }

  public void onPlanChanged(Board board) {
    Copy copy = unfinished.get(board.group().id());
    if (copy != null) {
      copy.onPlanChanged();
      noteProgress(board);
    }
  }

  private void onChanged(Board board) {
    GroupId id = board.group().id();
    Copy copy = unfinished.get(id);
    if (copy != null) {
      copy.onBoardChanged();
    } else if (board.editHistory().lacksEdits()
        && (!board.isCatchingUp() || (board.isCreated() && board.needsWholeHistory()))) {
      copy = new Copy(board);
      unfinished.put(id, copy);
      copy.begin();
    }
    if (board.isCatchingUp()) {
      return;
    }
    if (!board.editHistory().lacksEdits() && board.canAnswer()) {
      board.editHistory().onNothingMissing();
    }
    noteProgress(board);
  }

  private void noteProgress(Board board) {
    GroupId id = board.group().id();
    if (board.editHistory().isIncomplete()
        && !board.isCatchingUp()
        && !board.group().isFrozen()
        && !plan.isSpareCopy(board.group())) {
      incomplete.add(id);
    } else if (incomplete.remove(id)) {
      announcer.setWithin(0);
    }
  }

  private void onClosed(GroupId id) {
    unfinished.remove(id);
    incomplete.remove(id);
  }

  private void enqueue(Copy copy) {
    (plan.isSpareCopy(copy.board.group()) ? dueSpares : due).add(copy);
    starter.setWithin(0);
  }

  private void startSome() {
    while (running < MAX_BOARDS_AT_ONCE && !due.isEmpty()) {
      running++;
      due.remove().resume();
    }
    if (running > 0 || dueSpares.isEmpty()) {
      return;
    } else if (clock.nanos() < nextSpareNanos) {
      starter.setWithin(nextSpareNanos - clock.nanos());
      return;
    }
    Copy spare = dueSpares.iterator().next();
    dueSpares.remove(spare);
    running++;
    spare.resume();
  }

  /** The copying of one board's history. It counts edits by their ordinals, which have no gaps. */
  private final class Copy {
    private final Board board;
    private final EditHistory history;

    /** In the order in which they are asked. */
    private final List<ServerId> peers = new ArrayList<>();

    /** The former members that have offered some of the missing edits. */
    private final Set<ServerId> offerers = new LinkedHashSet<>();

    private int pageEdits = firstPageEdits;

    /** This doubles with each round in which every page arrives. */
    private int pagesAtOnce = 1;

    private int failures;
    private final Clock.Timer rest = clock.timer(this::beginPass);
    private boolean isResting;
    private long resumedNanos;
    private boolean awaitsDirectory;
    private boolean wasCatchingUp;

    /** The view in which this pass began. */
    private long view;

    /** The ordinal up to which this pass has left edits behind, or 0. */
    private long skippedThrough;

    /** What was lost when that was last logged. */
    private Ranges reported;

    Copy(Board board) {
      this.board = board;
      this.history = board.editHistory();
      this.view = board.group().view().number();
      this.reported = history.lost();
    }

    /** Catching up usually takes a moment, and should not share its links with the history. */
    void begin() {
      wasCatchingUp = board.isCatchingUp();
      if (wasCatchingUp) {
        isResting = true;
        rest.setAfter(RETRY_NANOS);
      } else {
        enqueue(this);
      }
    }

    void onPlanChanged() {
      hurryIfNeeded();
      if (awaitsDirectory && isResting) {
        rest.setWithin(0);
      }
    }

    private void hurryIfNeeded() {
      if (dueSpares.contains(this) && !plan.isSpareCopy(board.group())) {
        dueSpares.remove(this);
        enqueue(this);
      }
    }

    void onBoardChanged() {
      hurryIfNeeded();
      if (board.isCatchingUp()) {
        return;
      }
      boolean hasJustCaughtUp = wasCatchingUp;
      wasCatchingUp = false;
      if (hasJustCaughtUp) {
        failures = 0;
        reported = history.lost();
      }
      if (isResting && (hasJustCaughtUp || view != board.group().view().number())) {
        failures = 0;
        rest.setWithin(0);
      }
    }

    void onOffer(ServerId holder) {
      if (offerers.add(holder)) {
        failures = 0;
        if (isResting) {
          rest.setWithin(0);
        }
      }
    }

    private void beginPass() {
      isResting = false;
      view = board.group().view().number();
      skippedThrough = 0;
      awaitsDirectory = false;
      enqueue(this);
    }

    void resume() {
      if (!isCurrent()) {
        return;
      }
      resumedNanos = clock.nanos();
      Ranges.Range range = history.nextToCopy(skippedThrough, board.seq());
      if (!history.lacksEdits()) {
        unfinished.remove(board.group().id());
        makeWay();
      } else if (range == null) {
        endPass();
      } else if (!board.needsWholeHistory()) {
        history.discardThrough(range.last());
        resume();
      } else if (archive.isFull()
          || (!archive.hasRoomToSpare() && plan.isSpareCopy(board.group()))) {
        noteProgress(board);
        restFor(PUT_OFF_NANOS);
      } else {
        noteProgress(board);
        copy(range);
      }
    }

    private void endPass() {
      if (history.isIncomplete()) {
        archive.hurry(); // Usually all has been copied, and is on its way to the disk.
      }
      reportLosses();
      if (skippedThrough == 0) {
        restFor(WRITE_NANOS);
      } else {
        retryLater();
      }
    }

    private void reportLosses() {
      for (Ranges.Range range : history.lost().minus(reported).ranges()) {
        lostEdits.add(range.last() - range.after());
        Report.Gap gap = gapOf(board, range);
        LOG.error(
            "No replica of board {} has its edits {} to {} in its history any more.",
            gap.board(),
            gap.firstSeq(),
            gap.lastSeq());
      }
      reported = history.lost();
    }

    private void onCopied(long fetchedBytes) {
      failures = 0;
      archive.afterCopyRoom(fetchedBytes, this::goOn);
    }

    private void goOn() {
      if (plan.isSpareCopy(board.group())) {
        long tookNanos = Math.min(clock.nanos() - resumedNanos, ROUND_NANOS);
        nextSpareNanos = clock.nanos() + RESTS_PER_SPARE_ROUND * tookNanos;
        enqueue(this);
        makeWay();
      } else {
        resume();
      }
    }

    private void skipThrough(long ordinal) {
      skippedThrough = ordinal;
      enqueue(this);
      makeWay();
    }

    private void copy(Ranges.Range range) {
      if (board.isCatchingUp() || !history.hasSparedAfter(range.after())) {
        askPeers(range);
        return;
      }
      history.salvageFormer(
          range.after(),
          range.last(),
          outcome -> {
            if (!isCurrent()) {
              return;
            } else if (outcome == HistoryPage.Outcome.FOUND) {
              onCopied(0);
            } else {
              askPeers(range);
            }
          });
    }

    private void askPeers(Ranges.Range range) {
      // The roster may change between two pages. The sequencer comes last, as it is the busiest.
      List<ServerId> holders = board.group().rosterAndGuests();
      peers.retainAll(holders);
      for (ServerId server : holders) {
        if (!server.equals(self) && !peers.contains(server)) {
          peers.add(server.equals(board.group().sequencer()) ? peers.size() : 0, server);
        }
      }
      new Inquiry(requestFor(range.after(), range.last()), range).begin();
    }

    private Request.HistoryCopy requestFor(long after, long last) {
      int count = (int) Math.min(pageEdits, last - after);
      var page = new Request.History(board.name(), board.jumps().seqOf(after + 1) - 1, count);
      return new Request.HistoryCopy(board.group().roster().era(), page, history.mayCopyPacked());
    }

    private int mostPagesAtOnce() {
      int fitting = archive.copyWindowBytes() / PAGE_BYTES;
      return Math.max(FEWEST_PAGES, Math.min(fitting, MOST_PAGES)) / running;
    }

    private boolean mayTake() {
      return equals(unfinished.get(board.group().id())) && board.hasSoundHistory();
    }

    /** Returns false, and ends this attempt, if the replica was erased or its state is in doubt. */
    private boolean isCurrent() {
      if (!equals(unfinished.get(board.group().id()))) {
        makeWay();
      } else if (!board.hasSoundHistory()) {
        retryLater();
      } else {
        return true;
      }
      return false;
    }

    private void retryLater() {
      int doublings = history.isIncomplete() ? MAX_DOUBLINGS : MAX_DOUBLINGS_IF_LOST;
      restFor(RETRY_NANOS << Math.min(failures, doublings));
      failures = Math.min(failures + 1, doublings);
      pageEdits = Math.max(pageEdits / 4, 1);
      pagesAtOnce = 1;
    }

    private void restFor(long nanos) {
      isResting = true;
      rest.setAfter(view == board.group().view().number() ? nanos : Math.min(nanos, RETRY_NANOS));
      makeWay();
    }

    private void makeWay() {
      running--;
      starter.setWithin(0);
    }

    /**
     * Asks one peer after another for a page, and at last the former members, this replica's disk
     * and the kept copies.
     */
    private final class Inquiry {
      private final Request.HistoryCopy request;
      private final long after;
      private long lackingThrough;
      private int asked;

      /** Whether a server that may have the edits has not said that it lacks them. */
      private boolean isAnyUnknown;

      /** The reasons for which peers lack them. */
      private final Set<Why> lacks = EnumSet.noneOf(Why.class);

      private final boolean mayConclude = !board.isCatchingUp();
      private final long epoch = board.group().roster().epoch();
      private final long beganNanos = clock.nanos();
      private int awaited;
      private long fetchedBytes;
      private Runnable ending = () -> {};

      Inquiry(Request.HistoryCopy request, Ranges.Range range) {
        this.request = request;
        this.after = range.after();
        this.lackingThrough = range.last();
      }

      void begin() {
        Group group = board.group();
        List<ServerId> donors =
            peers.stream().filter(it -> group.holdingOf(it) == Holding.WHOLE).toList();
        int pages = donors.isEmpty() ? 1 : Math.min(pagesAtOnce, mostPagesAtOnce());
        long last = lackingThrough;
        int step = pageEdits;
        pagesAtOnce = firstPageEdits < FIRST_PAGE_EDITS ? 1 : 2 * pages;
        awaited = 2; // An answer may come at once, and must not end the round.
        askNext();
        for (int page = 1; page < pages && after + (long) page * step < last; page++) {
          long ahead = after + (long) page * step;
          awaited++;
          fetch(
              donors.get(page % donors.size()),
              requestFor(ahead, last),
              ahead,
              (unused, entries) -> onAhead(entries));
        }
        onPageOver();
      }

      private void fetch(
          ServerId peer,
          Request.HistoryCopy page,
          long from,
          BiConsumer<Answer, List<Entry>> done) {
        sender.send(
            peer,
            board.group().id(),
            page,
            clock.nanos() + PAGE_NANOS,
            answer ->
                history.entriesIn(
                    answer,
                    from,
                    entries -> {
                      if (!entries.isEmpty() && mayTake()) {
                        take(answer, entries);
                      }
                      done.accept(answer, entries);
                    }));
      }

      private void take(Answer answer, List<Entry> entries) {
        history.addCopies(entries);
        long bytes = entries.stream().mapToLong(Entry::length).sum();
        fetchedBytes +=
            answer instanceof Answer.PackedEdits packed ? packed.parcel().length : bytes;
        long fitting = (long) PAGE_BYTES * entries.size() / Math.max(1, bytes);
        pageEdits =
            (int) Math.max(1, Math.min(Math.min(fitting, 2L * pageEdits), HistoryPage.MAX_EDITS));
        firstPageEdits = Math.min(2 * firstPageEdits, FIRST_PAGE_EDITS);
      }

      private void onAhead(List<Entry> entries) {
        pagesAtOnce = entries.isEmpty() ? 1 : pagesAtOnce;
        onPageOver();
      }

      /** Goes on in this way when the pages that were asked for ahead are in too. */
      private void end(Runnable next) {
        ending = next;
        onPageOver();
      }

      private void onPageOver() {
        if (--awaited == 0 && isCurrent()) {
          long tookNanos = clock.nanos() - beganNanos;
          if (tookNanos > ROUND_NANOS) {
            pagesAtOnce = Math.max(1, pagesAtOnce / 4);
          }
          if (fetchedBytes > 0 && firstPageEdits < FIRST_PAGE_EDITS && tookNanos > QUICK_NANOS) {
            clock.timer(ending).setAfter(Math.min(tookNanos, ROUND_NANOS));
          } else {
            ending.run();
          }
        }
      }

      private void askNext() {
        if (asked < peers.size()) {
          fetch(peers.get(asked), request, after, this::onAnswer);
        } else {
          end(this::onAllAsked);
        }
      }

      private void onAllAsked() {
        pagesAtOnce = 1;
        if (fetchedBytes > 0) {
          onCopied(fetchedBytes); // Later pages have arrived, so the lack may be a smaller one.
        } else if (!mayConclude || epoch != board.group().roster().epoch()) {
          skipThrough(lackingThrough); // A server that has joined meanwhile has not been asked.
        } else if (isAnyUnknown || lacks.contains(Why.EXPIRED)) {
          onAllLacking(); // No peer has confirmed a former member's last hashes, so members go
          // first.
        } else {
          Optional<List<ServerId>> absentees = plan.absenteesOf(board.group());
          isAnyUnknown = absentees.isEmpty();
          awaitsDirectory |= isAnyUnknown;
          var formers = new LinkedHashSet<>(absentees.orElse(List.of()));
          offerers.removeAll(peers);
          formers.addAll(offerers);
          // An absentee that is the view's guest has taken its history over again.
          formers.removeIf(former -> former.equals(self) || peers.contains(former));
          recallFrom(formers.iterator());
        }
      }

      private void recallFrom(Iterator<ServerId> formers) {
        if (!formers.hasNext()) {
          onAllLacking();
          return;
        }
        ServerId former = formers.next();
        if (!offerers.contains(former) && !plan.isUp(former)) {
          isAnyUnknown = true;
          recallFrom(formers);
          return;
        }
        SeqJumps jumps = board.jumps();
        long afterSeq = jumps.seqOf(after + 1) - 1;
        long lastSeq = Math.min(jumps.seqOf(lackingThrough), jumps.nextGapFrom(afterSeq + 1));
        EraId era = board.machine().eraId();
        int group = board.group().id().number();
        caller.call(
            former,
            new Command.RecallEdits(
                group, board.name(), history.origin(), era.toString(), afterSeq, lastSeq, after),
            clock.nanos() + PAGE_NANOS,
            answer -> {
              if (!isCurrent()) {
                return;
              }
              List<Entry> entries = history.entriesIn(answer, afterSeq, lastSeq);
              if (!era.equals(board.machine().eraId())) {
                skipThrough(lackingThrough);
              } else if (!entries.isEmpty()) {
                take(answer, entries);
                onCopied(fetchedBytes);
              } else {
                onNotRecalled(former, answer);
                recallFrom(formers);
              }
            });
      }

      /** One that is silent offers its edits again if it still has any. */
      private void onNotRecalled(ServerId former, Answer answer) {
        if (answer instanceof Answer.Lacking lacking && lacking.lastOrdinal() > after) {
          lackingThrough = Math.min(lackingThrough, lacking.lastOrdinal());
        } else {
          offerers.remove(former);
          isAnyUnknown = true;
        }
      }

      private void onAllLacking() {
        if (lacks.contains(Why.EXPIRED)) {
          // Any earlier edit that this replica still has is older yet.
          history.expireThrough(lackingThrough);
          skipThrough(lackingThrough);
        } else if (isAnyUnknown) {
          onSilence();
        } else {
          lackingThrough = history.alikeThrough(after, lackingThrough);
          history.salvage(after, lackingThrough, this::onSalvaged);
        }
      }

      private void onSalvaged(HistoryPage.Outcome outcome) {
        if (!isCurrent()) {
          return;
        }
        if (outcome == HistoryPage.Outcome.FOUND) {
          onCopied(0);
        } else if (outcome != HistoryPage.Outcome.MISSING || lacks.contains(Why.UNCONFIRMED)) {
          skipThrough(lackingThrough);
        } else {
          borrowOr(this::conclude);
        }
      }

      /** Silence is common, and kept copies are rare unless the board has been through a loss. */
      private void onSilence() {
        if (board.group().roster().era() > 0) {
          borrowOr(() -> skipThrough(lackingThrough));
        } else {
          skipThrough(lackingThrough);
        }
      }

      private void borrowOr(Runnable otherwise) {
        if (!lacks.contains(Why.GONE) && history.origin() != Origin.NONE) {
          borrowAfter(after, otherwise);
        } else {
          otherwise.run();
        }
      }

      /** Asks for one stretch between two gaps of the {@code seq} after another. */
      private void borrowAfter(long ordinal, Runnable otherwise) {
        SeqJumps jumps = board.jumps();
        long afterSeq = jumps.seqOf(ordinal + 1) - 1;
        long lastSeq = Math.min(jumps.seqOf(lackingThrough), jumps.nextGapFrom(afterSeq + 1));
        EraId era = board.machine().eraId();
        lender.lend(
            new Command.BorrowEdits(
                board.name(), history.origin(), era.toString(), afterSeq, lastSeq),
            answer -> {
              if (!isCurrent()) {
                return;
              }
              List<Entry> entries = history.entriesIn(answer, afterSeq, lastSeq);
              if (!era.equals(board.machine().eraId())) {
                skipThrough(lackingThrough);
              } else if (!entries.isEmpty()) {
                take(answer, entries);
                onCopied(fetchedBytes);
              } else if (ordinal + lastSeq - afterSeq < lackingThrough) {
                borrowAfter(ordinal + lastSeq - afterSeq, otherwise);
              } else {
                otherwise.run();
              }
            });
      }

      private void conclude() {
        history.onLackingEverywhere(after, lackingThrough, lacks.contains(Why.GONE));
        skipThrough(lackingThrough);
      }

      private void onAnswer(Answer answer, List<Entry> entries) {
        if (!mayTake()) {
          end(() -> onCopied(fetchedBytes));
          return;
        } else if (!entries.isEmpty()) {
          peers.add(0, peers.remove(asked));
          end(() -> onCopied(fetchedBytes));
          return;
        }
        if (answer instanceof Answer.Lacking lacking && lacking.lastOrdinal() > after) {
          lackingThrough = Math.min(lackingThrough, lacking.lastOrdinal());
          lacks.add(lacking.why());
        } else if (!board.isWorking() || !plan.isGivenUp(peers.get(asked))) {
          isAnyUnknown = true;
        }
        asked++;
        askNext();
      }
    }
  }
}
