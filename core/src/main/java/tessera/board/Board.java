package tessera.board;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Archival;
import tessera.api.Event;
import tessera.api.Request;
import tessera.api.Service;
import tessera.api.Step;
import tessera.app.App;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.group.Application;
import tessera.group.Group;
import tessera.group.View;
import tessera.guard.AppFailure;
import tessera.runtime.Workers;

/**
 * This server's replica of one board.
 *
 * <p>A request is answered at most once, perhaps before its call returns, and has no timer: the
 * caller owns the deadline. A replica that is catching up or has diverged answers nothing but
 * "refused". One that is stalled still serves what may be old: {@code atLeast} reads, history,
 * watchers, and the outcomes that it remembers.
 */
public final class Board implements Application {
  private static final Logger LOG = LoggerFactory.getLogger(Board.class);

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

  // Replicated.
  private @Nullable Machine machine;
  private @Nullable Cargo cargo;
  private long view;

  /** While there is one, the machine and the history are another thread's. See {@link #recall}. */
  private @Nullable Outing outing;

  private Workers.@Nullable Job job;
  private boolean outingHasSteps;
  private boolean mayGoOut;

  private boolean creating;
  private boolean sealing;
  private boolean closed;

  // This board's shares of two gauges, which would stall the server if they asked every board.
  private int countedOutcomes;
  private int countedOpen;

  Board(Group group, Shared shared, Consumer<Board> listener) {
    this.group = group;
    this.shared = shared;
    this.listener = listener;
    this.history = new History(group, shared.log(), shared.counters(), this::atHome);
    this.tickets = new Tickets(group);
    this.reads = new Reads(this, history, shared.counters());
    this.steps = new Steps(this, tickets, reads, shared.apps());

    this.edits = new Edits(this, tickets, steps, shared);
    this.vigil = new Vigil(this, steps, shared);
    this.watchers = new Watchers(this, history, shared.clock(), shared.counters());
  }

  public Group group() {
    return group;
  }

  public boolean isCreated() {
    return machine != null;
  }

  /** Whether its first message has made it, or has it await a restore. */
  public boolean isBegun() {
    return machine != null || cargo != null;
  }

  /** Empty until the board is created. */
  public String name() {
    return machine == null ? "" : machine.content().name();
  }

  /** Empty until the board is created. */
  public String app() {
    return machine == null ? "" : machine.content().app().name();
  }

  public long seq() {
    return machine == null ? 0 : machine().content().seq();
  }

  public StateHash hash() {
    return machine == null ? StateHash.ZERO : machine().content().state().hash();
  }

  /** The state of a created board, to be looked at only. A restore replaces the object. */
  public State state() {
    return machine().content().state();
  }

  /** The multi-board edits that hold something here, oldest first. */
  public List<Event.Held> pending() {
    return machine == null || machine().claims().isEmpty()
        ? List.of()
        : machine().claims().pending().map(Claim::toHeld).toList();
  }

  /** Whether it has voted for a multi-board edit, and has long been waiting for the outcome. */
  public boolean isInDoubt() {
    recall();
    return vigil.isInDoubt();
  }

  /** The boards whose word it is in doubt for want of, or itself if its own app is the cause. */
  public List<String> doubts() {
    if (isInDoubt() && machine().claims().isStuck()) {
      return List.of(name());
    }
    return isInDoubt()
        ? machine()
            .claims()
            .pending()
            .filter(claim -> !claim.isCommitted())
            .map(Claim::decider)
            .filter(Objects::nonNull)
            .map(Claim.Decider::board)
            .distinct()
            .toList()
        : List.of();
  }

  /** Multicasts the board's first message, unless it is created or one is on its way. */
  public void create(String name, String app, byte[] initJson) {
    if (!isBegun() && !creating && !closed) {
      creating = true;
      group.multicast(new Message.Create(name, app, initJson).toBytes());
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
      Answer settled = Cargo.settled(cargo, isCreated(), step);
      if (settled != null) {
        answer.accept(settled);
      } else {
        tickets.multicast(new Message.Imported(step), answer);
      }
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
    recall();
    return watchers.add(after, events);
  }

  @Override
  public void onMessage(long position, byte[] bytes, long ticket) {
    recall();
    Message message = Message.read(bytes);
    if (message instanceof Message.Create create) {
      onCreate(create);
    } else if (message instanceof Message.Imported imported) {
      Answer answer = onImport(imported.request());
      if (ticket != NO_TICKET) {
        tickets.onDelivered(ticket, answer);
      }
    } else if (machine != null) {
      long seqBefore = seq();
      Answer answer = machine.deliver(message, position);
      shared.counters().applied().add(seq() - seqBefore);
      shared.counters().forgotten().add(machine.outcomes().takeForgotten());
      countOutcomes(rememberedEntries());
      if (answer instanceof Answer.Rejected) {
        shared.counters().rejected().increment();
      }
      if (!(message instanceof Message.Edit) || vigil.isInDoubt()) {
        onClaimsChanged();
      }
      if (ticket != NO_TICKET) {
        edits.noteFloor();
        tickets.onDelivered(ticket, answer);
      }
    }
  }

  @Override
  public boolean canWorkAside() {
    return shared.workers().areWilling() && mayGoOut;
  }

  @Override
  public int onMessagesAside(List<Delivered> run, LongConsumer done) {
    recall();
    outingHasSteps = false;
    for (Delivered next : run) {
      switch (Message.kindOf(next.message())) {
        case EDIT -> {}
        case DECIDE, STEP -> outingHasSteps = true;
        default -> {
          return 0;
        }
      }
    }
    // These must see the state as each message leaves it.
    if (!watchers.areLive() || (outingHasSteps && steps.awaitsTurns())) {
      return 0;
    }
    var begun = new Outing(machine(), run);
    outing = begun;
    job =
        shared
            .workers()
            .start(
                begun,
                () -> {
                  if (begun.equals(outing)) {
                    recall();
                  }
                  done.accept(begun.digest());
                });
    return run.size();
  }

  /** Whether another thread has been given messages, and their effects are yet to show. */
  public boolean isWorkingAside() {
    return outing != null;
  }

  /**
   * Ends any outing. It comes before every use of the machine, so nobody can tell that there was
   * one.
   */
  private void recall() {
    Outing ending = outing;
    if (ending != null) {
      Objects.requireNonNull(job).finish();
      job = null;
      outing = null;
      countOutcomes(ending.remembered());
      ending.comeHome(shared.counters());
      if (outingHasSteps) {
        onClaimsChanged();
      }
    }
  }

  /** For the effects of a message that reach beyond the board, whichever thread applies it. */
  private void atHome(Runnable effect) {
    if (outing == null) {
      effect.run();
    } else {
      outing.putOff(effect);
    }
  }

  private void onCreate(Message.Create create) {
    creating = false;
    if (isBegun()) {
      return;
    }
    cargo = Cargo.awaitedBy(create);
    if (cargo != null) {
      listener.accept(this);
      return;
    }
    App app = shared.apps().named(create.app());
    try {
      var content =
          new Content(create.name(), app, app.create(create.initJson()), 0, new Recorder());
      machine = new Machine(content, new Outcomes(), steps::onTurn);
      mayGoOut = app.isThreadSafe();

    } catch (RuntimeException e) {
      shared.counters().appFailures().increment();
      LOG.error("app {} could not make board {}", app.name(), create.name(), e);
      return;
    }
    watchers.onStatusChanged();
    listener.accept(this);
  }

  private Answer onImport(Archival.Import step) {
    Answer settled = Cargo.settled(cargo, isCreated(), step);
    if (settled != null) {
      return settled;
    }
    if (step instanceof Archival.Load load) {
      return Objects.requireNonNull(cargo).load(load);
    }
    machine = Objects.requireNonNull(cargo).open(shared.apps(), new Recorder(), steps);
    if (machine == null) {
      return new Answer.Invalid(
          Answer.Invalid.Reason.MALFORMED,
          "board " + step.board() + " was not loaded whole; restore it again");
    }
    mayGoOut = machine.content().app().isThreadSafe();
    history.startAt(seq());
    countOutcomes(rememberedEntries());
    watchers.onStatusChanged();
    listener.accept(this);
    return new Answer.Created(true);
  }

  @Override
  public void onView(long position, View installed) {
    recall();
    view = installed.number();
    if (machine != null) {
      var members = installed.members().stream().map(Member::server).toList();
      watchers.onView(new Event.View(name(), view, seq(), members));
    }
    listener.accept(this);
  }

  @Override
  public byte[] snapshot() {
    recall();
    var out = new Encoder().number(Formats.DISK_WRITTEN).number(view).flag(machine != null);
    if (machine != null) {
      machine.write(out);
    }
    history.write(out);
    if (cargo != null) {
      cargo.write(out);
    }
    return out.toBytes();
  }

  @Override
  public void restore(byte[] snapshot) {
    recall();
    mayGoOut = false;
    Decoder in = open(snapshot);
    boolean hadPast = machine != null;
    view = in.number();
    machine =
        in.flag()
            ? Machine.read(Content.read(in, shared.apps(), new Recorder()), in, steps::onTurn)
            : null;
    history.restore(in);
    cargo = in.remaining() > 0 ? Cargo.read(in) : null;
    creating = false;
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
    if (machine != null) {
      mayGoOut = machine.content().app().isThreadSafe() && !machine.claims().isStuck();
      countOutcomes(rememberedEntries());
      shared.counters().holdsRestored().add(machine.claims().pending().count());
      onClaimsChanged();
    }
    listener.accept(this);
  }

  @Override
  public void onGivenUp() {
    creating = false;
    abandon("the board stood still while the edit was under way");
  }

  @Override
  public long digest() {
    return Content.digest(seq(), hash());
  }

  @Override
  public long digestOf(byte[] snapshot) {
    Decoder in = open(snapshot);
    in.number(); // The view.
    if (!in.flag()) {
      return Content.digest(0, StateHash.ZERO);
    }
    return Content.read(in, shared.apps(), new Recorder()).digest();
  }

  private static Decoder open(byte[] snapshot) {
    var in = new Decoder(snapshot);
    Formats.requireReadable("a board's snapshot", in.number());
    return in;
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
    recall();
    closed = true;
    shared.counters().remembered().add(-countedOutcomes);
    shared.counters().multiBoardOpen().add(-countedOpen);
    watchers.close();
    history.erase();
    vigil.close();
    abandon("this replica was dissolved while the edit was under way");
    reads.close();
  }

  /** Whether what this replica has applied may be shown, though it may be old. */
  boolean canAnswer() {
    recall();
    if (closed || machine == null) {
      return false;
    }
    Group.Status status = group.status();
    return status != Group.Status.CATCHING_UP && status != Group.Status.DIVERGED;
  }

  private boolean isWorking() {
    return !closed && group.status() == Group.Status.MEMBER;
  }

  boolean isStalled() {
    return group.status() == Group.Status.STALLED;
  }

  /** A sealed board serves no reads: its deletion may have been reported by now. */
  public boolean isSealed() {
    return machine != null && machine().claims().isSealed();
  }

  Answer refusal() {
    return closed ? Refusals.closed() : isSealed() ? Refusals.sealed() : Refusals.unfit(group);
  }

  /** The board as it stands, unless its app fails to write it. */
  Answer show() {
    try {
      byte[] json = shared.lastShown().jsonOf(machine().content());
      return new Answer.Found(new Event.Snapshot(name(), seq(), hash(), view, json, pending()));
    } catch (AppFailure failure) {
      machine().content().onFailure(failure, hash());
      return new Answer.Invalid(
          Answer.Invalid.Reason.APP_FAILED,
          "the application cannot write this board's state; see the server's log");
    }
  }

  int rememberedEntries() {
    return machine == null ? 0 : machine().outcomes().entries();
  }

  int openMultiBoardEntries() {
    return machine == null ? 0 : machine().claims().size() + machine.decisions().size();
  }

  boolean canTakeEdits() {
    return canAnswer() && !isStalled();
  }

  Machine machine() {
    recall();
    return Objects.requireNonNull(machine, "the board is not created yet");
  }

  /** Time has passed with claims open, or just after the last one ended. */
  void onVigil(boolean isLingering) {
    reads.reconsider();
    watchers.onVigil(isLingering);
  }

  private void countOutcomes(int remembered) {
    shared.counters().remembered().add(remembered - countedOutcomes);
    countedOutcomes = remembered;
  }

  private void onClaimsChanged() {
    shared.counters().multiBoardOpen().add(openMultiBoardEntries() - countedOpen);
    countedOpen = openMultiBoardEntries();
    vigil.onClaimsChanged();
    reads.reconsider();
  }

  private void abandon(String why) {
    recall();
    tickets.abandon(why);
    steps.abandon(why);
    reads.reconsider();
  }

  /** Passes each change of the content on to the history and the watchers. */
  private final class Recorder implements Content.Observer {
    /** About what a message takes beside its operations. */
    private static final int ENVELOPE_BYTES = 64;

    @Override
    public void onApplied(Content content, Part part) {
      var note =
          new Note(
              part.position(),
              ENVELOPE_BYTES + part.opsJson().length,
              view,
              content.state().hash());
      history.onApplied(content.seq(), note);
      if (watchers.size() > 0) {
        Event.Edit event = note.toEvent(content.name(), content.seq(), part);
        atHome(() -> watchers.onEdit(event));
      }
    }

    /** An application that threw half way has left its mark on every replica alike. */
    @Override
    public void onAppFailed(boolean stateChanged) {
      atHome(shared.counters().appFailures()::increment);
      atHome(() -> mayGoOut = false); // If it is stuck, any edit may give a claim its turn.

      if (stateChanged) {
        atHome(watchers::onStateReplaced);
      }
    }

    /** A watcher that has applied the edit's operations to its own copy is wrong now. */
    @Override
    public void onPartLost() {
      atHome(watchers::onStateReplaced);
    }

    @Override
    public void onPartStuck() {
      atHome(shared.counters().partsStuck()::increment);
    }
  }
}
