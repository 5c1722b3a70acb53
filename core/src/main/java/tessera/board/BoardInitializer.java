package tessera.board;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.app.App;
import tessera.app.SizedState;
import tessera.base.ByteSource;
import tessera.base.Decoder;
import tessera.base.ServerId;
import tessera.board.history.EditHistory;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.DedupTable;
import tessera.board.multiboard.BoardSender;
import tessera.board.multiboard.CommitParticipant;
import tessera.group.api.Group;

/**
 * Gives a board its initial state, either from its first message or from the {@link RestoreUpload}
 * that the first message announces.
 */
final class BoardInitializer {
  private static final Logger LOG = LoggerFactory.getLogger(BoardInitializer.class);

  private final StateMachineHolder holder;
  private final ChangePublisher publisher;
  private final EditHistory history;
  private final CommitParticipant participant;
  private final BoardAccount account;
  private final BoardResources resources;
  private final Runnable onBegun;

  // This is replicated state.
  private @Nullable RestoreUpload upload;

  private boolean isMessageUnderWay;
  private boolean isRefused;

  /** The memory of the first state, or -1 until it is known. */
  private long firstBytes = -1;

  /** The listener is called when the board has been created, or has begun to wait for an upload. */
  BoardInitializer(
      StateMachineHolder holder,
      ChangePublisher publisher,
      EditHistory history,
      CommitParticipant participant,
      BoardAccount account,
      BoardResources resources,
      Runnable onBegun) {
    this.holder = holder;
    this.publisher = publisher;
    this.history = history;
    this.participant = participant;
    this.account = account;
    this.resources = resources;
    this.onBegun = onBegun;
  }

  boolean isRestored() {
    return upload != null;
  }

  boolean isBegun() {
    return !holder.isEmpty() || upload != null;
  }

  /** Returns the {@code seq} that the history has reached, also while it is being uploaded. */
  long lastSeq() {
    if (!holder.isEmpty()) {
      return holder.machine().content().seq();
    }
    return upload == null ? 0 : upload.history().lastSeq();
  }

  /** Returns the memory that the board would take on another server, or 0 if that is not known. */
  long neededBytes() {
    return isBegun() ? account.bytesToMove() : Math.max(0, firstBytes);
  }

  /** Returns the servers for whose memory the first message waits. */
  List<ServerId> awaitedForMemory() {
    return isRefused && !isBegun()
        ? account.serversWithoutRoomForNew(firstBytes, resources.self())
        : List.of();
  }

  void create(BoardMessage.Create create, Group group) {
    if (isBegun() || isMessageUnderWay) {
      return;
    }
    boolean isFirstTry = firstBytes < 0;
    firstBytes = isFirstTry ? bytesOf(create) : firstBytes;
    isRefused = firstBytes != 0 && !account.reserveNew(firstBytes);
    if (!isRefused) {
      isMessageUnderWay = true;
      group.multicast(create.toBytes(resources.format().number()));
    } else if (isFirstTry) {
      resources.counters().overloads().increment();
      LOG.warn("board {} is not made until its servers have the memory for it", create.name());
    }
  }

  /**
   * A restore waits later, the directory never does, and an app's failure is reported on delivery.
   */
  long bytesOf(BoardMessage.Create create) {
    try {
      return RestoreUpload.awaitedBy(create) == null
              && resources.apps().named(create.app()).create(create.initJson())
                  instanceof SizedState state
          ? BoardAccount.bytesOfNew(state)
          : 0;
    } catch (RuntimeException e) {
      return 0;
    }
  }

  /**
   * Multicasts a step of a restore, with room reserved for it until it is answered.
   *
   * @param unfit the answer if this replica cannot multicast now, and otherwise null
   */
  void load(
      BackupRequest.Import step,
      long wallMillis,
      @Nullable Answer unfit,
      BoardSender sender,
      Consumer<Answer> answer) {
    // A lack of memory also makes a replica unfit, and the operator must be told the cause.
    Answer early = holder.isEmpty() ? account.refusalOfRestore() : null;
    early = early != null ? early : unfit;
    early = early != null ? early : RestoreUpload.settled(upload, !holder.isEmpty(), step);
    long growth = early != null ? 0 : growthBy(step);
    early = early != null ? early : account.reserveForRestore(growth);
    if (early != null) {
      answer.accept(early);
      return;
    }
    sender.multicast(
        new BoardMessage.Imported(step, step instanceof BackupRequest.Open ? wallMillis : 0),
        given -> {
          account.release(growth);
          answer.accept(given);
        });
  }

  long growthBy(BackupRequest.Import step) {
    return RestoreUpload.settled(upload, !holder.isEmpty(), step) != null
        ? 0
        : requireNonNull(upload).growthBy(step, resources.apps());
  }

  void onCreate(BoardMessage.Create create) {
    onGivenUp();
    if (isBegun()) {
      return;
    }
    upload = RestoreUpload.awaitedBy(create);
    if (upload == null) {
      App app = resources.apps().named(create.app());
      try {
        holder.replace(
            BoardStateMachine.create(create, app, history.jumps(), publisher, participant::onTurn));
      } catch (RuntimeException e) {
        resources.counters().appFailures().increment();
        LOG.error("app {} could not make board {}", app.name(), create.name(), e);
        return;
      }
    }
    onBegun.run();
  }

  void loadCopy(String name, String appName, long seq, byte[] stateJson) {
    App app = resources.apps().named(appName);
    var content = new BoardContent(name, app, app.restore(stateJson), seq, publisher);
    holder.replace(new BoardStateMachine(content, new DedupTable(), participant::onTurn));
    history.startAt(seq);
  }

  Answer onImport(BackupRequest.Import step, int format) {
    Answer settled = RestoreUpload.settled(upload, !holder.isEmpty(), step);
    if (settled != null) {
      return settled;
    }
    if (step instanceof BackupRequest.Load load) {
      Answer answer = requireNonNull(upload).load(load);
      account.onUploaded(upload.heapBytes());
      return answer;
    }
    UploadedHistory past = requireNonNull(upload).history();
    if (step instanceof BackupRequest.LoadHistory load) {
      past.load(load, format, history.jumps(), item -> history.addRestored(item, format));
      return new Answer.Reached(past.size());
    }
    holder.replace(
        requireNonNull(upload).open(format, resources.apps(), publisher, participant::onTurn));
    if (holder.isEmpty()) {
      return new Answer.Invalid(
          Answer.Invalid.Reason.MALFORMED,
          "board " + step.board() + " was not loaded whole; restore it again");
    }
    if (!past.continueAt(lastSeq(), history.jumps())) {
      if (past.size() > 0) {
        history.erase();
      }
      history.startAt(lastSeq());
    } else {
      history.onRestoredWhole();
    }
    onBegun.run();
    return new Answer.Created(true);
  }

  /** Allows the first message to be sent again, since it may now never be delivered. */
  void onGivenUp() {
    account.release(isMessageUnderWay ? firstBytes : 0);
    isMessageUnderWay = false;
  }

  /** Returns the last section of a snapshot, which is empty for most boards. */
  ByteSource openSnapshot() {
    return upload == null ? ByteSource.of(new byte[0]) : upload.openSnapshot();
  }

  void restore(Decoder in) {
    upload = RestoreUpload.read(in);
    account.onUploaded(upload == null ? 0 : upload.heapBytes());
    onGivenUp();
  }
}
