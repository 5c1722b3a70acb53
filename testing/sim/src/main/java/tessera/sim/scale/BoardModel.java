package tessera.sim.scale;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.sim.check.Violation.require;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.api.Request;

/**
 * One board as its planners know it. Every call has days of its own, and is cancelled only once its
 * booking is confirmed. So each edit must apply, in any order, and a rejection is a wrong answer.
 */
final class BoardModel {
  static final byte[] INIT = "{\"berths\":[\"B1\"],\"cranes\":[\"C1\",\"C2\"]}".getBytes(UTF_8);

  /** Calls that are only ever amended. As many again start out free to go. */
  private static final int STANDING = 5;

  private static final long EPOCH_SECONDS = 1_800_000_000;
  private static final int SLOT_SECONDS = 48 * 3_600;

  /** It makes an operation about 200 bytes. */
  private static final String NOTE = "n".repeat(96);

  final String name;
  final int port;
  final int replicas;

  /** The likely sequencer first. */
  List<SimulatedMachine> roster = List.of();

  private final ArrayDeque<Integer> freeToGo = new ArrayDeque<>();
  private final BitSet confirmed = new BitSet();
  private int preferredRank;
  private int calls;
  private long digest;

  BoardModel(String name, int port, int replicas) {
    this.name = name;
    this.port = port;
    this.replicas = replicas;
  }

  /** What an edit adds to a digest of which edit has which {@code seq}. */
  static long digestOf(long seq, long n) {
    return Long.rotateLeft(seq * 0x9E3779B97F4A7C15L, 31) * (2 * n + 1);
  }

  SimulatedMachine preferred() {
    return roster.get(preferredRank);
  }

  void prefer(SimulatedMachine server) {
    preferredRank = roster.contains(server) ? roster.indexOf(server) : preferredRank;
  }

  /** Many edits fail together, and the board moves on only once for all of them. */
  void moveOnFrom(SimulatedMachine failed) {
    if (preferred().equals(failed)) {
      preferredRank = (preferredRank + 1) % roster.size();
    }
  }

  Request.Part firstCalls() {
    calls = 2 * STANDING;
    IntStream.range(STANDING, calls).forEach(freeToGo::add);
    return part(
        IntStream.range(0, calls).mapToObj(BoardModel::booking).collect(Collectors.joining(",")));
  }

  Request.Part amend(int draw) {
    int call = draw % STANDING;
    return part("{\"op\":\"amend\",\"id\":\"c" + call + "\",\"set\":{" + stay(call, draw) + "}}");
  }

  int newCall() {
    return calls++;
  }

  Request.Part book(int call) {
    return part(booking(call));
  }

  void onBooked(int call) {
    freeToGo.add(call);
  }

  /** Positive if it has more calls than it started with. */
  int surplus() {
    return freeToGo.size() - STANDING;
  }

  boolean canCancel() {
    return !freeToGo.isEmpty();
  }

  Request.Part cancel() {
    return part("{\"op\":\"cancel\",\"id\":\"c" + freeToGo.remove() + "\"}");
  }

  void onConfirmed(long seq, long n) {
    require(!confirmed.get((int) seq), "one order", name + " confirmed two edits at one seq");
    confirmed.set((int) seq);
    digest += digestOf(seq, n);
  }

  /** A second attempt's answer can only repeat the first. */
  void onConfirmedAgain(long seq) {
    require(confirmed.get((int) seq), "exactly once", name + " confirmed an edit at two seqs");
  }

  /** Where every copy must end. A gap would be an edit that was applied twice, or never sent. */
  long finalSeq() {
    int last = confirmed.length() - 1;
    require(confirmed.cardinality() == last, "exactly once", name + " has an edit of nobody's");
    return last;
  }

  long digest() {
    return digest;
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
