package tessera.bench.load;

import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A model of what one board must contain, slot by slot, given the answers so far.
 *
 * <p>Amendments of one call may race, and the highest {@code seq} wins. However, a call is
 * cancelled only while no other operation on it is in flight, and a slot is booked only once it is
 * known to be free. Every edit is therefore valid in any order, and a rejection counts as a wrong
 * answer.
 */
final class BoardModel {
  static final int NONE = -1;

  private enum State {
    FREE,
    BOOKED,
    /** A booking or a cancellation is under way. */
    CHANGING
  }

  private static final State[] STATES = State.values();

  // Arrays, since a run has millions of slots.
  private final byte[] states;
  private final int[] calls;
  private final int[] draws;
  private final int[] versions;
  private final int[] amending;

  private final Operations operations;
  private final int usualCalls;
  private int booked;

  /** How many calls there will be when all that is under way has been applied. */
  private int expectedCalls;

  BoardModel(int usualCalls, Operations operations) {
    int slots = usualCalls + usualCalls / 2;
    this.states = new byte[slots];
    this.calls = new int[slots];
    this.draws = new int[slots];
    this.versions = new int[slots];
    this.amending = new int[slots];
    this.operations = operations;
    this.usualCalls = usualCalls;
  }

  /** Positive if it has more calls than it usually has. */
  int surplus() {
    return expectedCalls - usualCalls;
  }

  int freeSlot(RandomGenerator random) {
    return find(State.FREE, false, random);
  }

  /**
   * Returns a booked slot. It is never {@link #NONE}, because half the usual calls are never
   * cancelled.
   */
  int slotToAmend(RandomGenerator random) {
    return find(State.BOOKED, false, random);
  }

  int slotToCancel(RandomGenerator random) {
    return booked > usualCalls / 2 ? find(State.BOOKED, true, random) : NONE;
  }

  int callIn(int slot) {
    return calls[slot];
  }

  Change book(int slot, int call, int draw) {
    set(slot, State.CHANGING);
    expectedCalls++;
    return new Change(
        operations.book(call, slot, draw),
        seq -> {
          set(slot, State.BOOKED);
          booked++;
          calls[slot] = call;
          write(slot, draw, seq);
        },
        () -> {
          set(slot, State.FREE);
          expectedCalls--;
        });
  }

  Change amend(int slot, int draw) {
    amending[slot]++;
    return new Change(
        operations.amend(calls[slot], slot, draw),
        seq -> {
          amending[slot]--;
          if (seq >= versions[slot]) { // Equal if one edit amends it twice.
            write(slot, draw, seq);
          }
        },
        () -> amending[slot]--);
  }

  Change cancel(int slot) {
    set(slot, State.CHANGING);
    booked--;
    expectedCalls--;
    return new Change(
        operations.cancel(calls[slot], versions[slot]),
        seq -> set(slot, State.FREE),
        () -> {
          set(slot, State.BOOKED);
          booked++;
          expectedCalls++;
        });
  }

  /** The board's {@code calls}, as JSON. */
  String expected() {
    return IntStream.range(0, states.length)
        .filter(slot -> STATES[states[slot]] == State.BOOKED)
        .mapToObj(
            slot ->
                '"'
                    + Operations.id(calls[slot])
                    + "\":"
                    + operations.stored(calls[slot], slot, draws[slot], versions[slot]))
        .collect(Collectors.joining(",", "{", "}"));
  }

  private void write(int slot, int draw, long seq) {
    draws[slot] = draw;
    versions[slot] = (int) seq;
  }

  private void set(int slot, State state) {
    states[slot] = (byte) state.ordinal();
  }

  private int find(State wanted, boolean calm, RandomGenerator random) {
    int start = random.nextInt(states.length);
    for (int step = 0; step < states.length; step++) {
      int slot = (start + step) % states.length;
      if (states[slot] == wanted.ordinal() && !(calm && amending[slot] > 0)) {
        return slot;
      }
    }
    return NONE;
  }
}
