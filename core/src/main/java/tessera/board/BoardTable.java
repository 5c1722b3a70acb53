package tessera.board;

import static java.util.Objects.requireNonNull;
import static tessera.base.Invariants.invariant;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.HeapShare;
import tessera.api.ServerHeap;
import tessera.app.App;
import tessera.archive.Archive;
import tessera.base.ActiveFormat;
import tessera.base.Encoder;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.history.BoardCounters;
import tessera.board.history.HistoryBudget;
import tessera.board.history.HistoryStore;
import tessera.board.history.KeptHistory;
import tessera.board.history.ParkedHistories;
import tessera.board.history.Replayer;
import tessera.board.machine.AppRegistry;
import tessera.board.multiboard.StepSender;
import tessera.group.api.Application;
import tessera.group.api.EraAware;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.SetAsideCopy;
import tessera.liveness.Liveness;
import tessera.log.Log;
import tessera.runtime.Clock;

/** The table of this server's replicas, and what they share. */
public final class BoardTable {
  private final ServerHeap heap;
  private final Replayer replayer;
  private final BoardResources resources;
  private final ReplicaStatusCounts statusCounts;
  private final Map<GroupId, Board> byId = new LinkedHashMap<>();
  private final List<Consumer<Board>> listeners = new ArrayList<>();
  private final List<Runnable> openListeners = new ArrayList<>();
  private final List<Consumer<GroupId>> closeListeners = new ArrayList<>();
  private Consumer<Board> historyListener = board -> {};
  private Runnable heapListener = () -> {};
  private BooleanSupplier isFenced = () -> false;
  private BooleanSupplier isRestoring = () -> false;

  public BoardTable(
      ServerId self,
      List<App> apps,
      ActiveFormat format,
      Log log,
      Archive archive,
      Liveness liveness,
      StepSender stepSender,
      ServerHeap heap,
      Runnable tellLanesOfHeap,
      Clock clock,
      Metrics metrics) {
    this.heap = heap;
    this.replayer = new Replayer(apps, clock);
    this.statusCounts = new ReplicaStatusCounts(metrics);
    this.resources =
        new BoardResources(
            self,
            new AppRegistry(apps),
            format,
            log,
            clock,
            liveness,
            new MajorityClock(liveness, clock),
            stepSender,
            BoardCounters.in(metrics),
            new BoardMemory(
                heap, liveness, clock, metrics, this::forgetOldOutcomes, tellLanesOfHeap),
            new HistoryStore(archive, log, new HistoryBudget(heap), heap.copyRoom(), clock),
            new SlowReads(replayer, heap, clock),
            board -> historyListener.accept(board),
            new SnapshotPacer(heap.limitOfEachLane(HeapShare.STATE_CACHE), heap.copyRoom(), clock),
            () -> isRestoring.getAsBoolean(),
            new Encoder());
    archive.setFullListener(() -> liveness.announceFullStore(archive.isFull()));
    metrics.gauge(
        "parked_histories",
        "Histories of boards that this server has left, which it may yet have to give back.",
        Metrics.Merge.SUM,
        parkedHistories()::size);
  }

  /** Counts what erased replicas leave in memory, so that new boards are refused in time. */
  public void onRemainsChanged(long bytes) {
    resources.memory().states().add(bytes);
  }

  public Replayer replayer() {
    return replayer;
  }

  public HeardClocks heardClocks() {
    return resources.majorityClock().heard();
  }

  /**
   * Runs the recovery of the server's log, which opens the boards that are in it.
   *
   * @throws HeapTooSmallException if they have filled a larger heap, and one cannot wait
   */
  public void recover(Runnable recovery) {
    BoardMemory memory = resources.memory();
    var record = new HeapRecord(resources.log(), memory.heapBytes());
    if (record.isOutgrown() && !canReadEachLog()) {
      throw new HeapTooSmallException(record.advice());
    }
    memory.recover(record, recovery);
    resources.histories().onRecovered();
  }

  /** Says what heap the boards need, if they have filled a larger one than this. */
  public Optional<String> heapAdvice() {
    return Optional.of(resources.memory()).filter(BoardMemory::isOutgrown).map(BoardMemory::advice);
  }

  /** Even a checkpoint that is not restored is read, and takes twice its size meanwhile. */
  private boolean canReadEachLog() {
    long mostBytes = Math.max(heap.bytes(), ServerHeap.PROCESS_BYTES) / 5;
    for (int group : resources.log().ledgers(Log.Namespace.GROUP)) {
      if (resources.log().ledger(Log.Namespace.GROUP, group).contentBytes() > mostBytes) {
        return false;
      }
    }
    return true;
  }

  public ServerHeap heap() {
    return heap;
  }

  /** Returns the most that the replay of a kept copy may take: half of what the boards leave. */
  public long roomForReplay() {
    return resources.memory().freeHeapBytes() / 2;
  }

  /** Has the boards that match refuse edits that may enlarge them, in place of those so far. */
  public void forbidGrowthOf(List<String> globs) {
    resources.memory().setOverQuota(globs);
  }

  /** Takes note that the boards of some lane have grown or shrunk. */
  public void onHeapChanged() {
    resources.memory().onHeapChanged();
    heapListener.run();
  }

  /** The listener is called after {@link #onHeapChanged}. */
  public void setHeapListener(Runnable listener) {
    heapListener = listener;
  }

  /** Returns how much this server must free before a board of this size can grow, or at most 0. */
  public long lackToGrow(long boardBytes) {
    return boardBytes / BoardAccount.SIZE_PER_FREE_BYTE - resources.memory().roomBelowLimit();
  }

  /** Creates the board for a group replica that has just been opened. */
  public Board open(Group group) {
    var board = new Board(group, resources, this::tellListeners);
    invariant(byId.put(group.id(), board) == null, "a server has one replica of a group");
    statusCounts.note(group.id(), Group.Status.CATCHING_UP);
    openListeners.forEach(Runnable::run);
    return board;
  }

  /** See {@link tessera.group.api.ApplicationFactory#prefetch}. */
  public int prefetch(Application[] boards, byte[][] messages, int count) {
    return (int) Board.prefetch(boards, messages, count, resources.apps());
  }

  public @Nullable Board get(GroupId id) {
    return byId.get(id);
  }

  /**
   * Returns a live view, in the order of opening. Copy it in order to close boards while iterating.
   */
  public Collection<Board> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  /** Sets what says whether this server is fenced. */
  public void useFence(BooleanSupplier isFenced) {
    this.isFenced = isFenced;
  }

  /** Sets what says whether the cluster is being restored from a backup. */
  public void useRestore(BooleanSupplier isRestoring) {
    this.isRestoring = isRestoring;
  }

  /**
   * Returns the frozen replicas that may have users' edits. Behind a fence, a replica without a
   * view counts too: it may never get one, and shows less than its log holds.
   */
  public List<Board> frozen() {
    return byId.values().stream()
        .filter(it -> it.group().isSuperseded() || (isFenced.getAsBoolean() && lacksView(it)))
        .filter(BoardTable::mayHaveEdits)
        .toList();
  }

  /** A replica that has restarted may have delivered nothing of its log, not even the creation. */
  private static boolean mayHaveEdits(Board replica) {
    return replica.isCreated()
        ? !(replica.state() instanceof EraAware)
        : replica.group().isSuperseded() && !replica.group().hasOnlyViews();
  }

  private static boolean lacksView(Board replica) {
    Group.Status status = replica.group().status();
    return status == Group.Status.STALLED || status == Group.Status.CATCHING_UP;
  }

  /** Erases or parks an erased replica's history, ends its watches, and answers its requests. */
  public void close(GroupId id) {
    Board board = byId.remove(id);
    if (board != null) {
      board.close();
      statusCounts.forget(id);
      closeListeners.forEach(listener -> listener.accept(id));
    }
  }

  /**
   * The listener is called after a board is created or restored, installs a view, or changes its
   * status or its marks.
   */
  public void addListener(Consumer<Board> listener) {
    listeners.add(listener);
  }

  /** The listener is called when a replica opens, before it has taken any part in its group. */
  public void addOpenListener(Runnable listener) {
    openListeners.add(listener);
  }

  /** The listener is called after a board has left the table. */
  public void addCloseListener(Consumer<GroupId> listener) {
    closeListeners.add(listener);
  }

  /** The listener is called when the edits that a history lacks change, even within a restore. */
  void setHistoryListener(Consumer<Board> listener) {
    historyListener = listener;
  }

  /** Opens a kept copy's history. A replica that is being set aside hands its own over. */
  public KeptHistory historyOf(SetAsideCopy copy) {
    Board replica = byId.get(copy.group());
    if (copy.isInPlace()) {
      return requireNonNull(replica).editHistory().asKept();
    }
    boolean isNew = copy.wallMillis() == resources.clock().wallMillis();
    return resources
        .histories()
        .keptBy(copy, isNew && replica != null ? replica.editHistory() : null);
  }

  /** Returns whether this lane takes no edits, because it cannot write its log or its history. */
  public boolean lacksRoom() {
    return archive().isStuck() || (resources.log().isDiskFull() && resources.log().isExhausted());
  }

  /** Returns whether this lane counts for no majority of {@link HistoryRoom}. */
  public boolean isHistoryFull() {
    return archive().isFull();
  }

  /** Returns how much of their room the histories on this server's disk take. */
  public int historyPercent() {
    return archive().fullPercent();
  }

  void usePeerPages(HistoryStore.PeerPages peerPages) {
    resources.histories().usePeerPages(peerPages);
  }

  public ParkedHistories parkedHistories() {
    return resources.histories().parked();
  }

  public Archive archive() {
    return resources.histories().archive();
  }

  private void forgetOldOutcomes() {
    List.copyOf(byId.values()).forEach(Board::forgetOldOutcomes);
  }

  private void tellListeners(Board board) {
    statusCounts.note(board.group().id(), board.group().status());
    listeners.forEach(listener -> listener.accept(board));
  }
}
