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

  private static final int CALL = 0;
  private static final int DRAW = 1;
  private static final int VERSION = 2;
  private static final int AMENDING = 3;
  private static final int FIELDS = 4;

  // Arrays, since a run has millions of slots. A slot's fields share a cache line.
  private final byte[] states;
  private final int[] fields;

  private final Operations operations;
  private final int usualCalls;
  private int booked;

  /** How many calls there will be when all that is under way has been applied. */
  private int expectedCalls;

  BoardModel(int usualCalls, Operations operations) {
    int slots = usualCalls + usualCalls / 2;
    this.states = new byte[slots];
    this.fields = new int[FIELDS * slots];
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
    return fields[at(slot, CALL)];
  }

  Change book(int slot, int call, int draw) {
    set(slot, State.CHANGING);
    expectedCalls++;
    return new Change(operations.book(call, slot, draw)) {
      @Override
      void onApplied(long seq) {
        set(slot, State.BOOKED);
        booked++;
        fields[at(slot, CALL)] = call;
        write(slot, draw, seq);
      }

      @Override
      void onNotApplied() {
        set(slot, State.FREE);
        expectedCalls--;
      }
    };
  }

  Change amend(int slot, int draw) {
    fields[at(slot, AMENDING)]++;
    return new Change(operations.amend(fields[at(slot, CALL)], slot, draw)) {
      @Override
      void onApplied(long seq) {
        fields[at(slot, AMENDING)]--;
        if (seq >= fields[at(slot, VERSION)]) { // Equal if one edit amends it twice.
          write(slot, draw, seq);
        }
      }

      @Override
      void onNotApplied() {
        fields[at(slot, AMENDING)]--;
      }
    };
  }

  Change cancel(int slot) {
    set(slot, State.CHANGING);
    booked--;
    expectedCalls--;
    return new Change(operations.cancel(fields[at(slot, CALL)], fields[at(slot, VERSION)])) {
      @Override
      void onApplied(long seq) {
        set(slot, State.FREE);
      }

      @Override
      void onNotApplied() {
        set(slot, State.BOOKED);
        booked++;
        expectedCalls++;
      }
    };
  }

  /** The board's {@code calls}, as JSON. */
  String expected() {
    return IntStream.range(0, states.length)
        .filter(slot -> STATES[states[slot]] == State.BOOKED)
        .mapToObj(
            slot ->
                '"'
                    + Operations.id(fields[at(slot, CALL)])
                    + "\":"
                    + operations.stored(
                        fields[at(slot, CALL)],
                        slot,
                        fields[at(slot, DRAW)],
                        fields[at(slot, VERSION)]))
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static int at(int slot, int field) {
    return FIELDS * slot + field;
  }

  private void write(int slot, int draw, long seq) {
    fields[at(slot, DRAW)] = draw;
    fields[at(slot, VERSION)] = (int) seq;
  }

  private void set(int slot, State state) {
    states[slot] = (byte) state.ordinal();
  }

  private int find(State wanted, boolean calm, RandomGenerator random) {
    int start = random.nextInt(states.length);
    for (int step = 0; step < states.length; step++) {
      int slot = (start + step) % states.length;
      if (states[slot] == wanted.ordinal() && !(calm && fields[at(slot, AMENDING)] > 0)) {
        return slot;
      }
    }
    return NONE;
  }
}
