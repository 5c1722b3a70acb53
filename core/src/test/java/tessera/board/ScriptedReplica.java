package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.api.ServerHeap;
import tessera.app.App;
import tessera.archive.Archive;
import tessera.archive.ArchiveSettings;
import tessera.archive.SharedRoom;
import tessera.base.ActiveFormat;
import tessera.base.Build;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.group.api.Application;
import tessera.group.api.Configuration;
import tessera.group.api.Decree;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.guard.GuardedApp;
import tessera.runtime.Clock;

/**
 * A board on a group that the test controls: nothing is delivered or read until the test says so.
 */
final class ScriptedReplica implements Group {
  static final ServerId A = new ServerId("a");
  static final ServerId B = new ServerId("b");
  static final ServerId C = new ServerId("c");

  record Sent(byte[] message, long ticket) {}

  record Barrier(Runnable action, Runnable stalled) {}

  final Clock clock = new Clock();
  final SkewedClocks clocks = new SkewedClocks(clock);
  final ArrayDeque<Runnable> diskReads = new ArrayDeque<>();
  final TreeMap<Long, byte[]> logged = new TreeMap<>();
  final MemoryHistory notes = new MemoryHistory(7, logged, diskReads);
  final MemoryFolder folder = new MemoryFolder(diskReads);
  private final SplittableRandom random = new SplittableRandom(1);
  final ArrayDeque<Sent> undelivered = new ArrayDeque<>();
  final ArrayDeque<Barrier> barriers = new ArrayDeque<>();
  final ActiveFormat format = new ActiveFormat(Build.named(""), why -> {});
  boolean areMessagesUnreadable;
  Metrics metrics;
  BoardTable boards;
  Board board;
  long heapBytes = 4L << 30;
  boolean hasRoom = true;
  Traffic traffic = Traffic.LIGHT;

  private List<App> apps = List.of(new TallyApp(), new BallastApp());
  private GroupId id = new GroupId(7);
  private Status status = Status.MEMBER;
  private View view = View.NONE;
  private Roster roster = new Roster(List.of(A, B, C));
  private long position;
  private long lastTicket;
  private long lastN;

  ScriptedReplica() {
    clock.advance(0, 1_800_000_000_000L);
    List.of(A, B, C).forEach(server -> clocks.skewMillis.put(server, 0L));
    restart();
  }

  /** A board named north, in view 1, whose tally is 0. */
  static ScriptedReplica created() {
    var replica = new ScriptedReplica();
    replica.installView();
    replica.board.create("north", "tally", "0".getBytes(UTF_8));
    replica.deliverAll();
    return replica;
  }

  /** A board named north of the {@link BallastApp}, on a server with this heap. */
  static ScriptedReplica ofBallast(long heapBytes) {
    var replica = new ScriptedReplica();
    replica.heapBytes = heapBytes;
    replica.restart();
    replica.installView();
    replica.board.create("north", "ballast", "0".getBytes(UTF_8));
    replica.deliverAll();
    return replica;
  }

  /** A board named north of a user's app, created from 0, on a server with this heap. */
  static ScriptedReplica ofUsersApp(App app, long heapBytes) {
    var replica = new ScriptedReplica();
    var guarded = new GuardedApp(app, "1");
    replica.apps = List.of(guarded);
    replica.heapBytes = heapBytes;
    replica.restart();
    replica.installView();
    replica.board.create("north", guarded.name(), "0".getBytes(UTF_8));
    replica.deliverAll();
    return replica;
  }

  /** Opens another group on the same server. Its board is not yet created. */
  ScriptedReplica neighbour() {
    var other = new ScriptedReplica();
    other.id = new GroupId(id.number() + boards.all().size());
    other.board = boards.open(other);
    other.installView();
    return other;
  }

  long metric(String name) {
    return metrics.all().stream()
        .filter(metric -> metric.name().equals(name))
        .findFirst()
        .orElseThrow()
        .value()
        .getAsLong();
  }

  /** Starts a blank board on the same disk. */
  void restart() {
    metrics = new Metrics();
    boards =
        new BoardTable(
            A,
            apps,
            format,
            notes,
            new Archive(
                folder,
                new SharedRoom(),
                ArchiveSettings.forHeap(4L << 30),
                notes,
                clock,
                random,
                metrics),
            clocks,
            (step, timeoutNanos, answer) -> answer.accept(new Answer.Unknown("no other board")),
            new ServerHeap(heapBytes),
            () -> boards.onHeapChanged(),
            clock,
            metrics);
    board = boards.open(this);
  }

  void redeliverAfter(long checkpoint) {
    logged
        .tailMap(checkpoint, false)
        .forEach((at, message) -> board.onMessage(at, message, Application.NO_TICKET));
  }

  void installSnapshotOf(ScriptedReplica peer) {
    for (int seconds = 0; seconds < 60 && board.needsLoggedMessages(); seconds++) {
      settle();
      pass(Duration.ofSeconds(1));
    }
    position = peer.position;
    view = peer.view;
    roster = peer.roster;
    logged.clear();
    undelivered.clear();
    board.onMessagesSkipped();
    board.restore(peer.board.snapshot());
  }

  /** The replica learns that an operator has accepted a loss. The new era's view is yet to come. */
  void decree() {
    decree(roster.era() + 1, 0);
  }

  void decree(int era, long offset) {
    roster = Roster.issued(era, List.of(A, B), new Decree(0, offset, 0, roster.era(), List.of()));
    board.onStatusChanged();
  }

  /** As {@link #decree()}, with a roster such as the logs before disk format 11 have. */
  void decreeInFormat10() {
    decree();
    roster = new Roster(roster.epoch(), roster.servers(), true);
  }

  /** Delivers the first view of an era, whose coordinator had delivered up to that {@code seq}. */
  void beginEra(long certainSeq) {
    installView(clock.wallMillis(), certainSeq);
  }

  void installView() {
    installView(roster.era() > view.roster().era() ? clock.wallMillis() : 0);
  }

  void installView(long eraBeganMillis) {
    installView(eraBeganMillis, eraBeganMillis == 0 ? 0 : board.progress());
  }

  private void installView(long eraBeganMillis, long certainSeq) {
    view =
        new View(
            view.number() + 1,
            List.of(new Member(A, 1), new Member(B, 1)),
            Configuration.of(roster()),
            eraBeganMillis,
            certainSeq,
            false);
    board.onView(++position, view);
  }

  void become(Status next) {
    status = next;
    board.onStatusChanged();
  }

  void deliver(byte[] message, long ticket) {
    logged.put(++position, message);
    boards.prefetch(new Application[] {board}, new byte[][] {message}, 1);
    board.onMessage(position, message, ticket);
  }

  void deliverAll() {
    while (!undelivered.isEmpty()) {
      Sent sent = undelivered.remove();
      deliver(sent.message(), sent.ticket());
    }
  }

  /** Runs timers, barriers and reads until none is left. */
  void settle() {
    clock.runDueTimers();
    while (!barriers.isEmpty()) {
      barriers.remove().action().run();
    }
    while (!diskReads.isEmpty()) {
      diskReads.remove().run();
    }
  }

  void pass(Duration time) {
    clock.advance(clock.nanos() + time.toNanos(), clock.wallMillis() + time.toMillis());
  }

  /** Only the wall clocks move. */
  void leap(Duration time) {
    clock.advance(clock.nanos(), clock.wallMillis() + time.toMillis());
  }

  long position() {
    return position;
  }

  long tally() {
    return board.hash().low();
  }

  /** Edit {@code n} of one client, stamped now. */
  Request.Edit edit(long n, String ops) {
    return edit("ines", n, 0, ops);
  }

  Request.Edit edit(String client, long n, long settled, String ops) {
    var part = new Request.Part("north", ops.getBytes(UTF_8));
    return new Request.Edit("planners", client, n, clock.wallMillis(), settled, List.of(part));
  }

  /** The answers, as they come. */
  List<Answer> submit(Request request) {
    var answers = new ArrayList<Answer>();
    if (request instanceof Request.Edit edit) {
      board.edit(edit, answers::add);
    } else if (request instanceof MultiBoardStep step) {
      board.step(step, answers::add);
    } else if (request instanceof Request.Read read) {
      board.queries().read(read, answers::add);
    } else {
      board.queries().history((Request.History) request, answers::add);
    }
    return answers;
  }

  /** Submits a request and lets all that it waits for happen. */
  Answer ask(Request request) {
    List<Answer> answers = submit(request);
    deliverAll();
    settle();
    return requireNonNull(answers.size() == 1 ? answers.get(0) : null, "exactly one answer");
  }

  /** Applies so many edits of another client, running no read of the disk meanwhile. */
  void applyEdits(int count, String ops) {
    for (int i = 0; i < count; i++) {
      submit(edit("crew", ++lastN, lastN - 1, ops));
      deliverAll();
    }
  }

  /** The events, in short, as they come. */
  List<String> watch(OptionalLong after) {
    var seen = new ArrayList<String>();
    board.watch(after, event -> seen.add(describe(event)));
    return seen;
  }

  private static String describe(Event event) {
    if (event instanceof Event.Edit edit) {
      return "edit " + edit.seq();
    } else if (event instanceof Event.Snapshot snapshot) {
      return "snapshot " + snapshot.seq();
    } else if (event instanceof Event.View installed) {
      return "view " + installed.view();
    } else if (event instanceof Event.Pending holds) {
      return "pending " + holds.pending().size();
    }
    return event.getClass().getSimpleName().toLowerCase(Locale.ROOT);
  }

  @Override
  public boolean lacksMemoryAt(ServerId server) {
    return false;
  }

  @Override
  public GroupId id() {
    return id;
  }

  @Override
  public Traffic traffic() {
    return traffic;
  }

  @Override
  public Roster roster() {
    return roster;
  }

  @Override
  public void intend(Roster installed, @Nullable Roster next) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isLeaving() {
    return false;
  }

  @Override
  public void holdLeavers(boolean isHeld) {}

  @Override
  public boolean vouch() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void acceptLoss(List<ServerId> survivors, long knownEpoch) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Status status() {
    return status;
  }

  @Override
  public View view() {
    return view;
  }

  @Override
  public ServerId sequencer() {
    return A;
  }

  @Override
  public boolean isSequencer() {
    return true;
  }

  @Override
  public boolean isWorkingAt(ServerId server) {
    return status == Status.MEMBER;
  }

  @Override
  public List<ServerId> supplanted() {
    return List.of();
  }

  @Override
  public List<ServerId> waitingFor() {
    return List.of(B, C);
  }

  @Override
  public boolean hasRoom() {
    return hasRoom;
  }

  @Override
  public long multicast(byte[] message) {
    undelivered.add(new Sent(message, ++lastTicket));
    return lastTicket;
  }

  @Override
  public void afterBarrier(Runnable action, Runnable stalled) {
    barriers.add(new Barrier(action, stalled));
  }

  @Override
  public void deliverDeferred() {}

  @Override
  public void reportCorruption() {
    status = Status.DIVERGED;
  }

  @Override
  public void onWanted() {}

  @Override
  public void onObserved() {}

  @Override
  public boolean hasOnlyViews() {
    return false;
  }

  @Override
  public void readMessage(long at, Consumer<byte @Nullable []> done) {
    diskReads.add(() -> done.accept(areMessagesUnreadable ? null : logged.get(at)));
  }
}
