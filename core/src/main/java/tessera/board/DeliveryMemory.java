package tessera.board;

import static tessera.board.BoardAccount.LARGEST_STATE_BYTES;
import static tessera.board.BoardAccount.SIZE_PER_FREE_BYTE;

import tessera.api.BackupRequest;
import tessera.api.MultiBoardStep;
import tessera.app.BadInputException;
import tessera.app.SizedState;
import tessera.archive.Archive;
import tessera.base.Build;
import tessera.base.Decoder;
import tessera.base.MalformedException;
import tessera.base.ServerId;
import tessera.board.machine.AppRegistry;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardMessage;
import tessera.group.api.EraAware;
import tessera.guard.GuardedState;
import tessera.runtime.Clock;

/**
 * Tells a replica how much room below its server's ceiling it needs for the next message, or for a
 * peer's snapshot. A board must leave room in proportion to its size, as when an edit is admitted,
 * so the large ones stop first. The directory never waits, nor does an edit that cannot grow its
 * board, while its outcome and its trial have room.
 *
 * <p>A board that is arriving without need pauses at the server's limit already. The members of
 * many boards may have spent the same report of room, and the pause lets them call off the move
 * ({@link Arrivals}). They know the board's true size, so it goes on if they do not.
 *
 * <p>All replicas wait while the history that has yet to be written fills its part of the heap.
 */
final class DeliveryMemory {
  /** With this much room, a message is not examined. */
  private static final long AMPLE_BYTES = 2 * LARGEST_STATE_BYTES;

  /** The most heap that a byte of a saved state stands for, as in a JSON array of zeros. */
  private static final long BYTES_PER_SAVED_BYTE = 256;

  private static final long BYTES_PER_SAVED_OUTCOME_BYTE = 4;

  private final StateMachineHolder holder;
  private final BoardAccount account;
  private final BoardInitializer initializer;
  private final BoardMemory memory;
  private final Archive archive;
  private final AppRegistry apps;
  private final Build build;
  private final ServerId self;
  private final Clock clock;
  private long reserveBytes;
  private long pausedSinceNanos = Clock.NEVER;
  private boolean hasPaused;

  DeliveryMemory(
      StateMachineHolder holder,
      BoardAccount account,
      BoardInitializer initializer,
      BoardResources resources) {
    this.holder = holder;
    this.account = account;
    this.initializer = initializer;
    this.memory = resources.memory();
    this.archive = resources.histories().archive();
    this.apps = resources.apps();
    this.build = resources.format().build();
    this.self = resources.self();
    this.clock = resources.clock();
  }

  /** Deferred messages are not examined, so they must add little, to a heap with room to spare. */
  boolean mayDefer() {
    return memory.states().hasRoomHere()
        && !archive.isOverfull()
        && !(holder.machine().content().state() instanceof SizedState sized && sized.mayMultiply());
  }

  boolean hasRoomFor(long bytes) {
    if (bytes > memory.roomBelowCeiling() + reserveBytes || archive.isOverfull()) {
      return false;
    } else if (bytes <= memory.roomBelowLimit() || !pausesAtLimit()) {
      pausedSinceNanos = Clock.NEVER;
      return true;
    }
    pausedSinceNanos = Math.min(pausedSinceNanos, clock.nanos());
    hasPaused = memory.takeTurnBeyondLimit(pausedSinceNanos);
    return hasPaused;
  }

  private boolean pausesAtLimit() {
    return !hasPaused && account.isArrivingWithoutNeed(self);
  }

  private boolean hasMoreRoomThan(long bytes) {
    return memory.roomBelowCeiling() > bytes
        && (memory.roomBelowLimit() > bytes || !pausesAtLimit());
  }

  /** A deletion makes room, but must first get past the messages that lie before it. */
  void useReserve() {
    reserveBytes = memory.reserveAboveCeiling();
  }

  long reserveBytes() {
    return reserveBytes;
  }

  long usedBytes() {
    return account.countedBytes() + outcomeBytes();
  }

  long forMessage(byte[] bytes) {
    return Math.max(forState(bytes), archive.isOverfull() ? bytes.length : 0);
  }

  private long forState(byte[] bytes) {
    if (holder.isEmpty() && BoardMessage.read(bytes) instanceof BoardMessage.Imported imported) {
      // An opening fills the room that was reserved for it, which a smaller heap may not have.
      long least = imported.request() instanceof BackupRequest.Open ? 1 : 0;
      return Math.max(least, withMargin(initializer.growthBy(imported.request())));
    }
    long trialBytes = forTrial();
    if (trialBytes > 0 && isTrial(BoardMessage.read(bytes).withoutCarriedSteps())) {
      return trialBytes;
    }
    return hasMoreRoomThan(AMPLE_BYTES)
        ? 0
        : withMargin(growthBy(BoardMessage.read(bytes).withoutCarriedSteps()));
  }

  /**
   * Saving and restoring a user's app may use all the heap that the boards leave. Returns 0 if that
   * is enough, and otherwise the room below the ceiling with which it would be. The server that
   * took the edit has asked for more, so that members with its heap do not wait.
   */
  private long forTrial() {
    if (holder.isEmpty() || !(holder.machine().content().state() instanceof GuardedState state)) {
      return 0;
    }
    long missing = state.rebaseBytes() / 5 * 4 - memory.freeHeapBytes();
    return missing <= 0 ? 0 : Math.max(1, missing + memory.roomBelowCeiling());
  }

  private static boolean isTrial(BoardMessage message) {
    return message instanceof BoardMessage.Rebase
        || (message instanceof BoardMessage.Edit edit && edit.mayNotGrow());
  }

  long forSnapshot(Decoder snapshot) {
    boolean isAmple = hasMoreRoomThan(AMPLE_BYTES + BYTES_PER_SAVED_BYTE * snapshot.remaining());
    BoardContent content;
    try {
      long format = Board.readFormat(snapshot, build);
      snapshot.number(); // The view.
      if (!snapshot.flag()) {
        RestoreUpload upload = RestoreUpload.readUncreated(snapshot, format);
        return upload == null ? 0 : withMargin(upload.heapBytes() - account.countedBytes());
      }
      content = isAmple ? null : BoardContent.read(snapshot, apps, BoardContent.Observer.NONE);
    } catch (BadInputException | MalformedException corrupt) {
      return 0; // It does not match its digest, and is refused for that.
    }
    if (content == null || content.state() instanceof EraAware) {
      return 0;
    }
    return withMargin(
        BoardAccount.bytesOfNew(content.state())
            - account.countedBytes()
            + excessOf(BYTES_PER_SAVED_OUTCOME_BYTE * snapshot.remaining() - outcomeBytes()));
  }

  private long withMargin(long growth) {
    return growth <= 0 ? 0 : growth + (usedBytes() + growth) / SIZE_PER_FREE_BYTE;
  }

  private long outcomeBytes() {
    return holder.isEmpty() ? 0 : holder.machine().dedupTable().bytes();
  }

  /** Returns the part of these further outcomes that their own pool has no room for. */
  private long excessOf(long outcomeBytes) {
    return Math.max(0, outcomeBytes - Math.max(0, memory.outcomes().roomUntilOverfull()));
  }

  private long growthBy(BoardMessage message) {
    if (holder.isEmpty()) {
      return message instanceof BoardMessage.Create create ? initializer.bytesOf(create) : 0;
    }
    if (message instanceof BoardMessage.Edit edit) {
      return edit.mayNotGrow()
          ? excessOf(BoardAccount.OUTCOME_BYTES)
          : growthBy(edit.opsJson(), false);
    } else if (message instanceof BoardMessage.Redone redone) {
      return redone.growthBytes();
    } else if (message instanceof BoardMessage.Decide decide) {
      return growthBy(decide.own().opsJson(), true);
    }
    return message instanceof BoardMessage.Asked asked
            && asked.step() instanceof MultiBoardStep.Ask ask
        ? growthBy(ask.opsJson(), true)
        : 0;
  }

  private long growthBy(byte[] opsJson, boolean isHeld) {
    if (!(holder.machine().content().state() instanceof SizedState state)) {
      return 0;
    }
    try {
      return state.growthBound(opsJson, state.memoryBytes())
          + excessOf(BoardAccount.OUTCOME_BYTES)
          + (isHeld ? account.holdBytes(opsJson.length) : 0);
    } catch (RuntimeException malformed) {
      return 0; // The delivery rejects the edit.
    }
  }
}
