package tessera.board;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import tessera.api.Answer;
import tessera.api.Archival;
import tessera.api.Event;
import tessera.api.Request;
import tessera.api.Service;
import tessera.api.Step;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.group.Application;
import tessera.group.EraAware;
import tessera.group.Group;
import tessera.group.View;
import tessera.guard.AppFailure;

/**
 * This server's replica of one board.
 *
 * <p>A request is answered at most once, perhaps before its call returns, and has no timer: the
 * caller owns the deadline. A replica that is catching up or has diverged answers nothing but
 * "refused". One that is stalled still serves what may be old: {@code atLeast} reads, history,
 * watchers, and the outcomes that it remembers.
 */
public final class Board implements Application {

  private final Group group;
  private final Shared shared;
  private final Consumer<Board> listener;
  private final History history;
  private final Tickets tickets;
  private final Reads reads;
  private final Steps steps;

  private final Edits edits;
  private final Vigil vigil;
  private final Watchers watchers;

  private final Custody custody;
  private final Recorder recorder;

  private final Genesis genesis;
  private boolean sealing;
  private boolean closed;

  Board(Group group, Shared shared, Consumer<Board> listener) {
    this.group = group;
    this.shared = shared;
    this.listener = listener;
    this.custody = new Custody(shared, this::onClaimsChanged);
    this.history = new History(group, shared.log(), shared.counters(), custody::atHome);
    this.tickets = new Tickets(group);
    this.reads = new Reads(this, history, shared.counters());
    this.steps = new Steps(this, tickets, reads, shared.apps());

    this.edits = new Edits(this, tickets, steps, shared);
    this.vigil = new Vigil(this, steps, shared);
    this.watchers = new Watchers(this, history, shared.clock(), shared.counters());
    this.recorder = new Recorder(custody, history, watchers, shared.counters());
    this.genesis = new Genesis(custody, recorder, history, steps, shared, this::onBegun);
  }

  public Group group() {
    return group;
  }

  public boolean isCreated() {
    return !custody.isEmpty();
  }

  /** Whether its first message has made it, or has it await a restore. */
  public boolean isBegun() {
    return genesis.isBegun();
  }

  /** Empty until the board is created. */
  @Override
  public String name() {
    return custody.name();
  }

  /** Empty until the board is created. */
  public String app() {
    return custody.app();
  }

  public long seq() {
    return custody.isEmpty() ? 0 : machine().content().seq();
  }

  public StateHash hash() {
    return custody.isEmpty() ? StateHash.ZERO : machine().content().state().hash();
  }

  /** The state of a created board, to be looked at only. A restore replaces the object. */
  public State state() {
    return machine().content().state();
  }

  /** The multi-board edits that hold something here, oldest first. */
  public List<Event.Held> pending() {
    return custody.isEmpty() || machine().claims().isEmpty()
        ? List.of()
        : machine().claims().pending().map(Claim::toHeld).toList();
  }

  /** Whether it has voted for a multi-board edit, and has long been waiting for the outcome. */
  public boolean isInDoubt() {
    custody.recall();
    return vigil.isInDoubt();
  }

  /** The boards whose word it is in doubt for want of, or itself if its own app is the cause. */
  public List<String> doubts() {
    return isInDoubt() ? vigil.doubts() : List.of();
  }

  /** Multicasts the board's first message, unless it is created or one is on its way. */
  public void create(String name, String app, byte[] initJson) {
    if (!closed) {
      genesis.create(new Message.Create(name, app, initJson), group);
    }
  }

  /** Multicasts the message after which no replica takes an edit, unless one is on its way. */
  public void seal() {
    if (!isSealed() && !sealing) {
      sealing = true;
      steps.multicast(new Message.Seal(), unused -> sealing = false);
    }
  }

  /** Whether the board is sealed and its multi-board edits have ended. Then it may be erased. */
  public boolean isWoundUp() {
    return isSealed() && openMultiBoardEntries() == 0;
  }

  /**
   * Takes an edit whose first part is this board's. If it has others, this board decides it. The
   * answer is "unknown" if the replica stalls while the edit is in flight.
   */
  public void edit(Request.Edit edit, Consumer<Answer> answer) {
    if (canAnswer()) {
      edits.submit(edit, answer);
    } else {
      answer.accept(refusal());
    }
  }

  /** Takes another board's step in a multi-board edit or read. */
  public void step(Step step, Consumer<Answer> answer) {
    if (canAnswer()) {
      steps.serve(step, answer);
    } else {
      answer.accept(refusal());
    }
  }

  public void read(Request.Read read, Consumer<Answer> answer) {
    if (canAnswer() && !isSealed()) {
      reads.read(read, answer);
    } else {
      answer.accept(refusal());
    }
  }

  /** Takes a backup's read, or a step of the restore that makes this board. */
  public void archive(Archival request, Consumer<Answer> answer) {
    if (request instanceof Archival.Export export) {
      Exports.serve(this, reads, export, answer);
    } else if (request instanceof Archival.Import step
        && isBegun()
        && isWorking()
        && tickets.hasRoom()) {
      genesis.load(step, tickets, answer);
    } else {
      answer.accept(refusal());
    }
  }

  /** Pages are bounded in bytes, so only an empty one says that there is no more. */
  public void history(Request.History request, Consumer<Answer> answer) {
    if (canAnswer() && !isSealed()) {
      reads.history(request, answer);
    } else {
      answer.accept(refusal());
    }
  }

  /**
   * Streams events, starting after this call has returned: the history from {@code after} on or
   * else a snapshot, and then each delivery. A view installed right after edit {@code after} is
   * included, so whoever splices two streams drops a view that it has seen.
   */
  public Service.Watch watch(OptionalLong after, Consumer<Event> events) {
    custody.recall();
    return watchers.add(after, events);
  }

  /** Tells every present watcher that its stream has ended. */
  public void endWatches() {
    custody.recall();
    watchers.close();
  }

  @Override
  public void onMessage(long position, byte[] bytes, long ticket) {
    Message message = Message.read(bytes);
    if (message instanceof Message.Create create) {
      genesis.onCreate(create);
    } else if (message instanceof Message.Imported imported) {
      Answer answer = genesis.onImport(imported.request());
      if (ticket != NO_TICKET) {
        tickets.onDelivered(ticket, answer);
      }
    } else if (isCreated()) {
      Answer answer = custody.deliver(message, position);
      if (!(message instanceof Message.Edit) || vigil.isInDoubt()) {
        onClaimsChanged();
      }
      if (ticket != NO_TICKET) {
        edits.recordTick();
        tickets.onDelivered(ticket, answer);
      }
    }
  }

  @Override
  public boolean canWorkAside() {
    return custody.canSendOut();
  }

  @Override
  public int onMessagesAside(List<Delivered> run, LongConsumer done) {
    custody.recall();
    boolean hasSteps = false;
    for (Delivered next : run) {
      switch (Message.kindOf(next.message())) {
        case EDIT -> {}
        case DECIDE, STEP -> hasSteps = true;
        default -> {
          return 0;
        }
      }
    }
    // These must see the state as each message leaves it.
    if (!watchers.areLive() || (hasSteps && steps.awaitsTurns())) {
      return 0;
    }
    custody.sendOut(run, hasSteps, done);
    return run.size();
  }

  /** Whether another thread has been given messages, and their effects are yet to show. */
  public boolean isWorkingAside() {
    return custody.isOut();
  }

  private void onBegun() {
    watchers.onStatusChanged();
    listener.accept(this);
  }

  @Override
  public void onView(long position, View installed) {
    recorder.onView(installed.number());
    if (isCreated()) {
      if (machine().content().enterEraOf(installed.roster())) {
        history.erase();
        history.startAt(seq());
        watchers.onStateReplaced();
      }
      var members = installed.members().stream().map(Member::server).toList();
      watchers.onView(new Event.View(name(), installed.number(), seq(), members));
    }
    listener.accept(this);
  }

  @Override
  public byte[] snapshot() {
    custody.recall();
    var out = new Encoder().number(Formats.DISK_WRITTEN).number(recorder.view()).flag(isCreated());
    if (isCreated()) {
      machine().write(out);
    }
    history.write(out);
    genesis.write(out);
    return out.toBytes();
  }

  @Override
  public void restore(byte[] snapshot) {
    var in = new Decoder(snapshot);
    long format = readFormat(in);
    boolean hadPast = isCreated();
    recorder.onView(in.number());
    custody.keep(
        in.flag()
            ? Machine.read(Content.read(in, shared.apps(), recorder), in, format, steps::onTurn)
            : null);
    edits.onStateReplaced();
    history.restore(in);
    genesis.restore(in);
    if (hadPast) {
      // The notes lead to messages that the group has dropped, and may tell of a diverged past.
      history.erase();
    } else {
      history.onStarted();
    }
    watchers.onStateReplaced();
    steps.abandon("this replica fell behind its group");
    if (canTakeEdits()) {
      tickets.onRestored(machine());
    } else {
      tickets.abandon("this replica fell behind its group");
    }
    if (isCreated()) {

      shared.counters().holdsRestored().add(machine().claims().pending().count());
      onClaimsChanged();
    }
    listener.accept(this);
  }

  @Override
  public void onGivenUp() {
    genesis.onGivenUp();
    abandon("the board stood still while the edit was under way");
  }

  @Override
  public long digest() {
    return Content.digest(seq(), hash());
  }

  @Override
  public long digestOf(byte[] snapshot) {
    var in = new Decoder(snapshot);
    readFormat(in);
    in.number(); // The view.
    if (!in.flag()) {
      return Content.digest(0, StateHash.ZERO);
    }
    return Content.read(in, shared.apps(), recorder).digest();
  }

  static long readFormat(Decoder in) {
    long format = in.number();
    Formats.requireReadable("a board's snapshot", format);
    return format;
  }

  @Override
  public void onStatusChanged() {
    if (!canTakeEdits()) {
      abandon("this replica lost touch with its group while the edit was under way");
    }
    watchers.onStatusChanged();
    listener.accept(this);
  }

  void close() {
    custody.close();
    closed = true;
    watchers.close();
    history.erase();
    vigil.close();
    abandon("this replica was dissolved while the edit was under way");
    reads.close();
  }

  /** Whether what this replica has applied may be shown, though it may be old. */
  boolean canAnswer() {
    custody.recall();
    if (closed || custody.isEmpty()) {
      return false;
    }
    Group.Status status = group.status();
    return status != Group.Status.CATCHING_UP && status != Group.Status.DIVERGED && !awaitsEra();
  }

  /**
   * A survivor delivers the rest of its log before the view that begins an era. The lost servers
   * may have confirmed other edits in those places, so nobody must act on these.
   */
  private boolean awaitsEra() {
    return state() instanceof EraAware && group.view().roster().era() < group.roster().era();
  }

  private boolean isWorking() {
    return !closed && group.status() == Group.Status.MEMBER;
  }

  boolean isStalled() {
    return group.status() == Group.Status.STALLED;
  }

  /** A sealed board serves no reads: its deletion may have been reported by now. */
  public boolean isSealed() {
    return isCreated() && machine().claims().isSealed();
  }

  Answer refusal() {
    return closed ? Refusals.closed() : isSealed() ? Refusals.sealed() : Refusals.unfit(group);
  }

  /** The board as it stands, unless its app fails to write it. */
  Answer show() {
    try {
      byte[] json = shared.lastShown().jsonOf(machine().content());
      return new Answer.Found(
          new Event.Snapshot(name(), seq(), hash(), recorder.view(), json, pending()));
    } catch (AppFailure failure) {
      machine().content().onFailure(failure, hash());
      return new Answer.Invalid(
          Answer.Invalid.Reason.APP_FAILED,
          "the application cannot write this board's state; see the server's log");
    }
  }

  int rememberedEntries() {
    return isCreated() ? machine().outcomes().entries() : 0;
  }

  int openMultiBoardEntries() {
    return custody.isEmpty() ? 0 : machine().claims().size() + machine().decisions().size();
  }

  boolean canTakeEdits() {
    return canAnswer() && !isStalled();
  }

  Machine machine() {
    return custody.machine();
  }

  /** Time has passed with claims open, or just after the last one ended. */
  void onVigil(boolean isLingering) {
    reads.reconsider();
    watchers.onVigil(isLingering);
  }

  private void onClaimsChanged() {
    custody.countOpen(openMultiBoardEntries());
    vigil.onClaimsChanged();
    reads.reconsider();
  }

  private void abandon(String why) {
    custody.recall();
    tickets.abandon(why);
    steps.abandon(why);
    reads.reconsider();
  }
}
