package tessera.sim.scale;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.sim.check.Violation.require;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import tessera.api.Request;

/**
 * The clients' model of one board, which generates its edits. Every port call occupies its own
 * range of days and is cancelled only after its booking is confirmed. Each edit must therefore
 * apply, in any order, and a rejection is a wrong answer.
 */
final class BoardModel {
  static final byte[] INIT = "{\"berths\":[\"B1\"],\"cranes\":[\"C1\",\"C2\"]}".getBytes(UTF_8);

  /** The number of calls that are only ever amended. The same number start out cancellable. */
  private static final int PERMANENT_CALLS = 5;

  private static final long UNSEEN = 0;
  private static final long EPOCH_SECONDS = 1_800_000_000;
  private static final int SLOT_SECONDS = 48 * 3_600;

  /** Padding that brings an operation to about 200 bytes. */
  private static final String NOTE = "n".repeat(96);

  final String name;
  final int port;
  final int replicas;

  /** The board's servers, with the likely sequencer first. */
  List<SimulatedMachine> roster = List.of();

  boolean isBusy;

  private final ArrayDeque<Integer> cancellable = new ArrayDeque<>();
  private final BitSet confirmed = new BitSet();
  private final LongArrayList editIdsBySeq = new LongArrayList();
  private int preferredRank;
  private int calls;

  BoardModel(String name, int port, int replicas) {
    this.name = name;
    this.port = port;
    this.replicas = replicas;
  }

  SimulatedMachine preferred() {
    return roster.get(preferredRank);
  }

  void prefer(SimulatedMachine server) {
    preferredRank = roster.contains(server) ? roster.indexOf(server) : preferredRank;
  }

  /** Switches to the next server. When many edits fail at one server, it switches only once. */
  void moveOnFrom(SimulatedMachine failed) {
    if (preferred().equals(failed)) {
      preferredRank = (preferredRank + 1) % roster.size();
    }
  }

  Request.Part firstCalls() {
    calls = 2 * PERMANENT_CALLS;
    IntStream.range(PERMANENT_CALLS, calls).forEach(cancellable::add);
    return part(
        IntStream.range(0, calls).mapToObj(BoardModel::booking).collect(Collectors.joining(",")));
  }

  Request.Part amend(int draw) {
    int call = draw % PERMANENT_CALLS;
    return part("{\"op\":\"amend\",\"id\":\"c" + call + "\",\"set\":{" + stay(call, draw) + "}}");
  }

  int newCall() {
    return calls++;
  }

  Request.Part book(int call) {
    return part(booking(call));
  }

  void onBooked(int call) {
    cancellable.add(call);
  }

  /** Returns how many more calls the board has than it started with. */
  int surplus() {
    return cancellable.size() - PERMANENT_CALLS;
  }

  boolean canCancel() {
    return !cancellable.isEmpty();
  }

  Request.Part cancel() {
    return part("{\"op\":\"cancel\",\"id\":\"c" + cancellable.remove() + "\"}");
  }

  void onConfirmed(long seq, long editId) {
    require(!confirmed.get((int) seq), "one order", name + " confirmed two edits at one seq");
    confirmed.set((int) seq);
    onSeen(seq, editId);
  }

  /** Checks that all answers and watch events name the same edit for a {@code seq}. */
  void onSeen(long seq, long editId) {
    while (editIdsBySeq.size() <= seq) {
      editIdsBySeq.addLong(UNSEEN);
    }
    long earlier = editIdsBySeq.setLong((int) seq, editId);
    require(earlier == UNSEEN || earlier == editId, "one order", name + " has two edits at a seq");
  }

  /** Checks that a retry was confirmed at a {@code seq} that had already been confirmed. */
  void onConfirmedAgain(long seq) {
    require(confirmed.get((int) seq), "exactly once", name + " confirmed an edit at two seqs");
  }

  /**
   * Returns the {@code seq} that every replica must reach. A gap in the confirmed numbers would
   * mean that an edit was applied twice, or was applied without being sent.
   */
  long finalSeq() {
    int last = confirmed.length() - 1;
    require(confirmed.cardinality() == last, "exactly once", name + " has an edit of nobody's");
    return last;
  }

  private Request.Part part(String ops) {
    return new Request.Part(name, ("[" + ops + "]").getBytes(UTF_8));
  }

  private static String booking(int call) {
    return "{\"op\":\"book\",\"call\":{\"id\":\"c"
        + call
        + "\",\"berth\":\"B1\","
        + stay(call, call)
        + "}}";
  }

  private static String stay(int call, int draw) {
    long start = EPOCH_SECONDS + (long) call * SLOT_SECONDS + draw % 144 * 300L;
    return "\"cranes\":[\"C1\"],\"start\":"
        + start
        + ",\"end\":"
        + (start + SLOT_SECONDS / 2)
        + ",\"note\":\""
        + NOTE
        + '"';
  }
}
