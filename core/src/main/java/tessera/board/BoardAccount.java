package tessera.board;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.app.SizedState;
import tessera.app.State;
import tessera.base.ServerId;
import tessera.board.history.BoardCounters;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.DedupTable;
import tessera.board.machine.Obstacle;
import tessera.board.multiboard.CommitParticipant;
import tessera.group.api.EraAware;
import tessera.group.api.Group;
import tessera.group.api.Roster;
import tessera.guard.GuardedState;
import tessera.runtime.Clock;

/** One replica's part of the {@link BoardMemory}. It decides whether an edit has room. */
final class BoardAccount {
  /** The heap that a replica takes in all layers, beside its state. */
  private static final int REPLICA_BYTES = 16 << 10;

  /** An edit in flight reserves this much for its outcome. */
  static final int OUTCOME_BYTES = 1 << 10;

  /** The heap of an open multi-board entry, and of each byte of its operations once parsed. */
  private static final int OPEN_ENTRY_BYTES = 1 << 10;

  private static final int BYTES_PER_HELD_BYTE = 8;

  /** A hold may keep a copy of what its operations name, which can be this much larger. */
  private static final int NAMED_BYTES_PER_HELD_BYTE = 256;

  /** A board may grow to this many times the room that it leaves for the others. */
  static final int SIZE_PER_FREE_BYTE = 8;

  /** However large the heap, one board's outcomes must fit in a snapshot, which is one array. */
  private static final long MAX_TABLE_BYTES = 2L << 30;

  /** A flood that is spread over more boards than this can pass for many small edits. */
  private static final int BOARDS_IN_A_FLOOD = 256;

  /** About the most that a state of a built-in app takes. */
  static final long LARGEST_STATE_BYTES = 64 << 20;

  private static final long REBASE_PAUSE_NANOS = SECONDS.toNanos(30);

  private static final String RESTORE_DOES_NOT_FIT =
      "the boards would take over half of the heap of one of this board's servers; raise its heap, or restore onto more servers";

  /** An edit that was tried at this {@code seq}. */
  private record Trial(EditId id, int opsHash, long seq) {}

  private final Group group;
  private final BoardMemory memory;
  private final BoardCounters counters;
  private @Nullable BoardStateMachine machine;
  private long countedBytes;
  private long tombstoneBytes;

  /** The most that the board has counted for since room was reserved on a newcomer. */
  private long peakBytes;

  /** What a board that is being restored counts for, until it is opened. */
  private long uploadBytes;

  private final Map<String, MutableLong> outcomeBytesBySubject = new HashMap<>(0);

  /** What the edits in flight from here have reserved for their outcomes. */
  private long pendingOutcomeBytes;

  /** The most that the edits in flight from here can add to the state. */
  private long pendingGrowth;

  /** How many of those edits may {@linkplain #multiplies multiply} the state. */
  private int multiplyingEdits;

  /**
   * Whether an edit that {@linkplain BoardMessage.Edit#mayNotGrow may not grow}, or a rebase, is in
   * flight.
   */
  private boolean isTrying;

  /** The last such edit that was refused. While the state is the same, it is not tried again. */
  private @Nullable Trial refusedTrial;

  private final Arrivals arrivals;
  private final Clock clock;
  private long nextRebaseNanos = Long.MIN_VALUE;

  BoardAccount(Group group, BoardMemory memory, BoardCounters counters, Clock clock) {
    this.arrivals = new Arrivals(group, memory, clock);
    this.clock = clock;
    this.group = group;
    this.memory = memory;
    this.counters = counters;
  }

  void onReplaced(@Nullable BoardStateMachine next) {
    if (machine != null) {
      machine.dedupTable().discard();
    }
    machine = next;
    uploadBytes = 0;
    if (next != null) {
      next.dedupTable().observe(this::addOutcomes);
    }
    onChanged();
  }

  private void addOutcomes(String subject, long bytes) {
    MutableLong here = outcomeBytesBySubject.computeIfAbsent(subject, unused -> new MutableLong());
    memory.addOutcomes(subject, here.get(), bytes);
    if (here.addAndGet(bytes) == 0) {
      outcomeBytesBySubject.remove(subject);
    }
  }

  void onUploaded(long heapBytes) {
    uploadBytes = heapBytes;
    onChanged();
  }

  void onChanged() {
    long tombstones = machine == null ? 0 : machine.dedupTable().tombstoneBytes();
    if (tombstones != tombstoneBytes) {
      memory.addTombstones(tombstones - tombstoneBytes);
      tombstoneBytes = tombstones;
    }
    long bytes =
        machine == null
            ? uploadBytes
            : bytesOf(machine.content().state(), machine.dedupTable())
                + openBytes(machine)
                + machine.tally().bytes()
                + machine.marksBytes();
    if (bytes != countedBytes) {
      memory.states().add(bytes - countedBytes);
      countedBytes = bytes;
      peakBytes = Math.max(peakBytes, bytes);
    }
  }

  long countedBytes() {
    return countedBytes;
  }

  /** Returns what a board with this state takes. */
  static long bytesOfNew(State state) {
    return REPLICA_BYTES + (state instanceof SizedState sized ? sized.memoryBytes() : 0);
  }

  static long bytesOf(State state, DedupTable table) {
    return bytesOfNew(state) + table.tombstoneBytes();
  }

  /**
   * Reserves room for a board's first state until {@link #release}, or returns false. It must leave
   * room for the existing boards to grow.
   */
  boolean reserveNew(long bytes) {
    boolean fits = memory.states().hasRoomOn(group, roomForNew(bytes));
    memory.states().reserve(fits ? bytes : 0);
    return fits;
  }

  /** Names the servers for which {@link #reserveNew} has failed, or all if none stands out. */
  List<ServerId> serversWithoutRoomForNew(long bytes, ServerId self) {
    long room = roomForNew(bytes);
    List<ServerId> roster = group.roster().servers();
    List<ServerId> full =
        roster.stream()
            .filter(
                it ->
                    !(it.equals(self)
                        ? memory.fitsHere(room, MoveNeed.NONE)
                        : memory.fitsOn(it, room, MoveNeed.NONE)))
            .toList();
    return full.isEmpty() ? roster : full;
  }

  private long roomForNew(long bytes) {
    return bytes + Math.min(memory.states().used() / 5, LARGEST_STATE_BYTES);
  }

  void release(long bytes) {
    memory.states().reserve(-bytes);
  }

  /**
   * Reserves room for a step of a restore until {@link #release}, or returns a refusal. A restore
   * may fill more than edits may, so that a full cluster's backup fits into servers of the same
   * size.
   */
  @Nullable Answer reserveForRestore(long growth) {
    BoardMemory.Pool states = memory.states();
    if (growth > 0
        && (growth + states.reserved() > states.roomUntilOverfull()
            || states.isOverfullOn(group.roster()))) {
      return refuse(RESTORE_DOES_NOT_FIT);
    }
    states.reserve(growth);
    return null;
  }

  /** Returns a refusal if a member is waiting for the memory for an earlier step of a restore. */
  @Nullable Answer refusalOfRestore() {
    return group.roster().servers().stream().anyMatch(group::lacksMemoryAt)
        ? refuse(RESTORE_DOES_NOT_FIT)
        : null;
  }

  long bytesToMove() {
    return countedBytes + (machine == null ? 0 : machine.dedupTable().bytes());
  }

  /** Outcomes have a pool of their own, so they do not hold up a move that is needed. */
  private long bytesToMove(MoveNeed need) {
    return need == MoveNeed.NONE ? bytesToMove() : countedBytes;
  }

  /** See {@link BoardRoom#reserveRoomOn}. */
  boolean reserveOn(List<ServerId> newcomers, MoveNeed need) {
    arrivals.releaseAllBut(newcomers);
    peakBytes = arrivals.isEmpty() ? countedBytes : peakBytes;
    return newcomers.isEmpty()
        || (machine == null ? uploadBytes == 0 : isDirectory(machine))
        || arrivals.reserveOn(newcomers, bytesToMove(need), need, countedBytes < peakBytes / 5 * 4);
  }

  /** Whether this server is not on the roster, and the board has its redundancy without it. */
  boolean isArrivingWithoutNeed(ServerId self) {
    // A learner has not heard from every member, so it cannot go by whom it is waiting for.
    Roster roster = group.roster();
    return !roster.contains(self) && roster.size() >= 3 && !memory.isAnyGone(roster);
  }

  /** Returns a refusal if there is no room for the outcome of this edit, which settles so much. */
  @Nullable Answer refusalOfOutcome(BoardStateMachine current, EditId id, long settled) {
    DedupTable table = current.dedupTable();
    long used = memory.outcomeBytesOf(id.subject());
    long room = Math.min(memory.outcomes().roomOn(group, used), MAX_TABLE_BYTES - table.bytes());
    long excess = used - room;
    if (excess <= 0) {
      return null;
    }
    MutableLong here = outcomeBytesBySubject.get(id.subject());
    long bytesHere = (here == null ? 0 : here.get()) + pendingOutcomeBytes;
    if (memory.isWithinAllowance(id.subject(), bytesHere, room)
        || isDirectory(current)
        || excess <= 2 * table.bytesSettledBy(id, settled)
        || (table.bytes() < MAX_TABLE_BYTES && memory.isModest(id.subject(), group.roster()))) {
      return null;
    }
    memory.sweepSoon();
    return refuse(
        "the board's servers remember too many outcomes of this subject's edits; send 'settled', reuse clients, or wait ten minutes");
  }

  /**
   * Reserves room for an edit until the result is given its answer. Returns null if there is none.
   */
  @Nullable Consumer<Answer> reserveFor(
      BoardStateMachine current, BoardMessage.Edit edit, Consumer<Answer> answer) {
    return tryToReserve(current, edit.opsJson(), false, answer);
  }

  /**
   * Works like {@link #reserveFor}, for an edit that has no room and {@linkplain
   * BoardMessage.Edit#mayNotGrow may not grow}. Only applying an edit shows whether it enlarges a
   * user's app, so the group tries it. That takes as long as saving the state, and is done for one
   * edit at a time.
   */
  @Nullable Consumer<Answer> beginTrial(
      BoardStateMachine current, BoardMessage.Edit edit, Consumer<Answer> answer) {
    var trial = new Trial(edit.id(), Arrays.hashCode(edit.opsJson()), current.content().seq());
    if (!mayTry(current) || trial.equals(refusedTrial)) {
      return null;
    }
    isTrying = true;
    reserve(0, 0, false, 1);
    return given -> {
      isTrying = false;
      reserve(0, 0, false, -1);
      boolean grows = given.equals(BoardRefusals.noRoomToGrow());
      refusedTrial = grows ? trial : null;
      answer.accept(grows ? refuseGrowth() : given);
    };
  }

  /** A trial that ran the servers out of memory would be in their logs, and do so at each start. */
  private boolean mayTry(BoardStateMachine current) {
    return !isTrying
        && current.content().state() instanceof GuardedState guarded
        && guarded.rebaseBytes() <= memory.freeHeapBytes();
  }

  /**
   * Runs the action with room reserved for a part of a multi-board edit, or else refuses. That
   * cannot be tried, so a user's app is asked to drop the edits that it keeps, which may make room
   * for a resend.
   *
   * @param namesObstacle whether a full quota is answered with a vote
   */
  void withRoomToHold(
      BoardStateMachine current,
      byte[] opsJson,
      Consumer<Answer> answer,
      Consumer<Consumer<Answer>> action,
      CommitParticipant participant,
      boolean namesObstacle) {
    Reservation reservation = tryToReserve(current, opsJson, true, answer);
    if (reservation != null) {
      action.accept(reservation);
      return;
    }
    if (mayTry(current) && isRebaseDue((GuardedState) current.content().state())) {
      isTrying = true;
      nextRebaseNanos = clock.nanos() + REBASE_PAUSE_NANOS;
      participant.multicast(new BoardMessage.Rebase(), unused -> isTrying = false);
    }
    Answer refusal = refuseGrowth();
    answer.accept(
        namesObstacle && isOverQuota()
            ? Obstacle.OVER_QUOTA.vote(current.content().name(), current.content().seq())
            : refusal);
  }

  /** Even one small edit may have removed most of the state. */
  private boolean isRebaseDue(GuardedState state) {
    return state.keepsManyEdits() || (state.keepsUntriedEdit() && clock.nanos() >= nextRebaseNanos);
  }

  /** The room of an edit in flight, which its answer frees. */
  private final class Reservation implements Consumer<Answer> {
    private final long growth;
    private final long hold;
    private final boolean multiplies;
    private final Consumer<Answer> answer;

    Reservation(long growth, long hold, boolean multiplies, Consumer<Answer> answer) {
      this.growth = growth;
      this.hold = hold;
      this.multiplies = multiplies;
      this.answer = answer;
    }

    @Override
    public void accept(Answer given) {
      reserve(growth, hold, multiplies, -1);
      answer.accept(given);
    }
  }

  private @Nullable Reservation tryToReserve(
      BoardStateMachine current, byte[] opsJson, boolean isHeld, Consumer<Answer> answer) {
    State state = current.content().state();
    long growth =
        state instanceof SizedState sized
            ? sized.growthBound(opsJson, sized.memoryBytes() + pendingGrowth)
            : 0;
    if (growth > 0 && isOverQuota()) {
      return null;
    }
    boolean multiplies = state instanceof SizedState sized && multiplies(sized, opsJson, growth);
    long hold = isHeld ? holdBytes(opsJson.length) : 0;
    long own = growth > 0 ? countedBytes : openBytes(current);
    long needed = growth + hold;
    // Saving, testing and rebuilding a user's app each take about as much again as its state.
    long leftFree = (own + needed) / (state instanceof GuardedState ? 1 : SIZE_PER_FREE_BYTE);
    if (needed > 0
        && !memory
            .states()
            .hasRoomOn(group, needed + leftFree + unseenGrowth(needed, multiplies))) {
      return null;
    }
    reserve(growth, hold, multiplies, 1);
    return new Reservation(growth, hold, multiplies, answer);
  }

  /**
   * Returns whether the edits in flight may more than triple the state, and this one's growth
   * depends on the state's size, as a copy's does. Its bound is then far too low if an edit through
   * another member enlarges the state first. A single copy is common, and at most doubles that.
   */
  private boolean multiplies(SizedState state, byte[] opsJson, long growth) {
    long before = state.memoryBytes() + pendingGrowth;
    return growth >= before
        && before + growth > 3 * state.memoryBytes()
        && state.growthBound(opsJson, 2 * before) > growth;
  }

  /**
   * Returns what the other members may be accepting for the same room at this moment, if they are
   * as busy as this one. A board answers for that only in proportion to its own edits in flight, so
   * that a flood does not get small edits refused.
   */
  private long unseenGrowth(long needed, boolean multiplies) {
    int members = group.roster().size();
    long perMember =
        Math.min(memory.states().reserved(), BOARDS_IN_A_FLOOD * (pendingGrowth + needed));
    long otherBoards = multiplies && multiplyingEdits == 0 ? memory.multiplyingBoards() : 0;
    return (members - 1) * perMember
        + (members > 1 ? members * otherBoards * LARGEST_STATE_BYTES : 0);
  }

  private void reserve(long growth, long hold, boolean multiplies, int times) {
    if (multiplies) {
      int before = multiplyingEdits;
      multiplyingEdits += times;
      memory.addMultiplyingBoards(Integer.signum(multiplyingEdits) - Integer.signum(before));
    }
    pendingGrowth += times * growth;
    memory.states().reserve(times * (growth + hold));
    pendingOutcomeBytes += (long) times * OUTCOME_BYTES;
    memory.outcomes().reserve((long) times * OUTCOME_BYTES);
  }

  long holdBytes(long opsBytes) {
    return OPEN_ENTRY_BYTES
        + BYTES_PER_HELD_BYTE * opsBytes
        + Math.min(countedBytes, NAMED_BYTES_PER_HELD_BYTE * opsBytes);
  }

  private static long openBytes(BoardStateMachine of) {
    return (long) OPEN_ENTRY_BYTES * (of.timestampQueue().size() + of.decisions().size())
        + (long) BYTES_PER_HELD_BYTE * of.timestampQueue().openBytes();
  }

  /** The directory must always take changes, since deleting and moving boards makes room. */
  private static boolean isDirectory(BoardStateMachine of) {
    return of.content().state() instanceof EraAware;
  }

  Answer refuseGrowth() {
    counters.overloads().increment();
    return isOverQuota()
        ? Obstacle.OVER_QUOTA.denial(requireNonNull(machine).content().name())
        : BoardRefusals.noRoomToGrow();
  }

  private boolean isOverQuota() {
    return machine != null && memory.isOverQuota(machine.content().name()) && !isDirectory(machine);
  }

  private Answer refuse(String why) {
    counters.overloads().increment();
    return BoardRefusals.overloaded(why);
  }
}
