package tessera.sim.fleet;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EraId;
import tessera.api.EraMark;
import tessera.api.PastRequest;
import tessera.api.Request;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.sim.check.Tag;
import tessera.sim.world.Connection;
import tessera.sim.world.ObservedReplica;

/**
 * A simulated client. Like the client libraries, it retries a request through any server until it
 * has a final answer. A setting applies to every request that it sends afterwards.
 */
public final class SimulatedClient {
  /** How long the contract allows an edit without {@code at} to be resent. */
  private static final long RESEND_WINDOW_NANOS = 300 * SECONDS;

  private final SimulatedFleet fleet;
  private final String name;
  private final RandomGenerator random;
  private final TreeSet<Long> unsettled = new TreeSet<>();
  private @Nullable ServerId via;
  private long timeoutNanos = 1 * SECONDS;
  private long firstTimeoutNanos = timeoutNanos;
  private int maxAttempts = Integer.MAX_VALUE;
  private long ageMillis;
  private long ifSeq = Request.Part.ANY_SEQ;
  private boolean settles;
  private boolean namesEras;
  private boolean unstamped;
  private @Nullable EraId sentIn;
  private long lastN;

  SimulatedClient(SimulatedFleet fleet, String name) {
    this.fleet = fleet;
    this.name = name;
    this.random = fleet.world().newRandom();
  }

  /** Makes first attempts through this server, and not through the board's sequencer. */
  public SimulatedClient via(ServerId server) {
    via = server;
    return this;
  }

  public SimulatedClient withTimeout(Duration timeout) {
    timeoutNanos = timeout.toNanos();
    firstTimeoutNanos = timeoutNanos;
    return this;
  }

  /** Gives first attempts only this long, so that a resend may meet one that is still under way. */
  public SimulatedClient withFirstTimeout(Duration timeout) {
    firstTimeoutNanos = timeout.toNanos();
    return this;
  }

  /** Gives a request up after this many attempts. */
  public SimulatedClient withAttempts(int attempts) {
    maxAttempts = attempts;
    return this;
  }

  /** Sends edits as if they had first been sent this long ago. */
  public SimulatedClient backdating(Duration age) {
    ageMillis = age.toMillis();
    return this;
  }

  /**
   * Leaves {@code at} out, so that each attempt is stamped by the server that takes it, and gives
   * an edit up after five minutes if the fleet has begun in a format that needs that.
   */
  public SimulatedClient unstamped() {
    unstamped = true;
    return this;
  }

  /** Says with each edit in which era it has seen the boards, as the client libraries do. */
  public SimulatedClient namingEras() {
    sentIn = EraId.FIRST;
    namesEras = true;
    return this;
  }

  /** Tells servers which edits it will not send again. */
  public SimulatedClient settling() {
    settles = true;
    return this;
  }

  /** Sends an edit made of {@link Ops}. One without any is always applied, and changes nothing. */
  public Submission submit(SimulatedBoard board, String... ops) {
    return submit(board.part(ops));
  }

  /** Sends an edit that applies only if the board is at this {@code seq}. */
  public Submission submitAt(long seq, SimulatedBoard.Part part) {
    ifSeq = seq;
    Submission edit = submit(part);
    ifSeq = Request.Part.ANY_SEQ;
    return edit;
  }

  /** Sends an edit of one board or several. It goes first to the first part's board. */
  public Submission submit(SimulatedBoard.Part... parts) {
    long n = ++lastN;
    unsettled.add(n);
    return submit(n, settles ? unsettled.first() - 1 : 0, parts)
        .whenOver(unused -> unsettled.remove(n));
  }

  /** Makes the mistake of sending a different edit under an {@code n} that it has used. */
  public Submission reuse(long n, SimulatedBoard.Part... parts) {
    return submit(n, 0, parts);
  }

  private Submission submit(long n, long settled, SimulatedBoard.Part... parts) {
    ServerId server = firstChoice(parts[0].board());
    var tag = new Tag(fleet.world().newId());
    List<Request.Part> tagged =
        Arrays.stream(parts)
            .map(
                part ->
                    new Request.Part(part.board().name(), Ops.tagged(tag, part.ops()))
                        .seenAt(seenOf(part.board())))
            .map(part -> ifSeq == Request.Part.ANY_SEQ ? part : part.onlyAt(ifSeq))
            .toList();
    long atMillis = fleet.server(server).wallMillis() - ageMillis;
    var edit = new Request.Edit("planner", name, n, atMillis, settled, tagged).sentIn(sentIn);
    fleet.world().tell(observer -> observer.onEditMade(edit));
    return send(edit, server);
  }

  private @Nullable EraMark seenOf(SimulatedBoard board) {
    return namesEras
        ? board.replicas().stream().findFirst().map(ObservedReplica::eraMark).orElse(null)
        : null;
  }

  public Submission read(SimulatedBoard board) {
    return send(new Request.Read(board.name(), OptionalLong.empty()), firstChoice(board));
  }

  public Submission readCut(SimulatedBoard... boards) {
    List<String> names = Arrays.stream(boards).map(SimulatedBoard::name).toList();
    return send(new Request.ReadCut(names), firstChoice(boards[0]));
  }

  public Submission readAtLeast(SimulatedBoard board, long seq) {
    return send(new Request.Read(board.name(), OptionalLong.of(seq)), firstChoice(board));
  }

  public Submission history(SimulatedBoard board, long after, int limit) {
    return send(new Request.History(board.name(), after, limit), firstChoice(board));
  }

  public Submission ask(SimulatedBoard board, PastRequest request) {
    return send(request, firstChoice(board));
  }

  /** Watches from a snapshot on, going on through another server whenever its own fails. */
  public SimulatedWatch watch(SimulatedBoard board) {
    return watch(board, OptionalLong.empty(), false);
  }

  public SimulatedWatch watch(SimulatedBoard board, OptionalLong after, boolean local) {
    var watch = new SimulatedWatch(fleet, this, board, after, local);
    watch.reconnect(firstChoice(board));
    return watch;
  }

  public Submission send(Request request, ServerId server) {
    fleet.recoveryCloser().onSent(request);
    var submission =
        new Submission(fleet, this, request, firstTimeoutNanos, timeoutNanos, maxAttempts);
    submission.attempt(server);
    return submission;
  }

  boolean mayResend(Request request, long firstSentNanos) {
    return !(unstamped && request instanceof Request.Edit)
        || fleet.world().builds().older().format() >= Formats.UNDATED_EDITS
        || fleet.stopwatchNanos() - firstSentNanos < RESEND_WINDOW_NANOS;
  }

  void sendOver(
      Connection connection, Request request, long timeoutNanos, Consumer<Answer> onAnswer) {
    if (unstamped && request instanceof Request.Edit edit) {
      connection.submitUnstamped(edit, timeoutNanos, onAnswer);
    } else {
      connection.submit(request, timeoutNanos, onAnswer);
    }
  }

  /** Retries through any server, with a delay that grows with the number of failures. */
  void retry(int failures, Consumer<ServerId> attempt) {
    long delayNanos = random.nextLong((20 * MILLIS) << Math.min(failures, 5));
    List<ServerId> servers = fleet.serverIds();
    fleet
        .world()
        .after(delayNanos, () -> attempt.accept(servers.get(random.nextInt(servers.size()))));
  }

  private ServerId firstChoice(SimulatedBoard board) {
    return via != null ? via : board.sequencer().orElse(SimulatedFleet.A);
  }
}
