package tessera.guard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.app.VersionedState;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * What is needed to rebuild a state: the JSON of an earlier state (the base), and the edits applied
 * since.
 */
final class ReplayLog {
  /** With this ratio, rebasing writes and reads back one byte for every four bytes of edits. */
  static final int STEP_BYTES_PER_BASE_BYTE = 4;

  static final int MIN_STEP_BYTES = 8 << 10;

  private static final int MAX_EDIT_BYTES = 256 << 10;

  /** The approximate memory that a step takes in addition to its operations. */
  private static final int STEP_OVERHEAD_BYTES = 48;

  record Step(byte[] opsJson, long seq, boolean wasHeld) {}

  private final byte[] baseJson;
  private final List<Step> steps = new ArrayList<>();
  private long stepBytes;
  private StateHash hash;

  private ReplayLog(byte[] baseJson, StateHash hash) {
    this.baseJson = baseJson;
    this.hash = hash;
  }

  static ReplayLog of(State state) {
    return new ReplayLog(AppResultValidator.jsonOf(state), requireNonNull(state.hash()));
  }

  static ReplayLog read(byte[] bytes) {
    var in = new Decoder(bytes);
    var replayLog = new ReplayLog(in.bytes(), new StateHash(in.fixed64(), in.fixed64()));
    for (Step step : in.list(from -> new Step(from.bytes(), from.number(), from.flag()))) {
      replayLog.add(step, replayLog.hash);
    }
    return replayLog;
  }

  byte[] toBytes() {
    return new Encoder()
        .bytes(baseJson)
        .fixed64(hash.high())
        .fixed64(hash.low())
        .list(steps, (step, out) -> out.bytes(step.opsJson).number(step.seq).flag(step.wasHeld))
        .toBytes();
  }

  /** Returns the hash of the state that this log rebuilds. */
  StateHash hash() {
    return hash;
  }

  int baseBytes() {
    return baseJson.length;
  }

  long stepBytes() {
    return stepBytes;
  }

  boolean isLong() {
    return stepBytes >= budgetBytes();
  }

  /**
   * Returns whether the log is far over its budget. Only held parts can cause that, and only while
   * rebasing fails.
   */
  boolean isOverlong() {
    return stepBytes >= 2 * budgetBytes() + MAX_EDIT_BYTES;
  }

  void add(Step step, StateHash hashAfter) {
    hash = requireNonNull(hashAfter);
    steps.add(step);
    stepBytes += STEP_OVERHEAD_BYTES + step.opsJson.length;
  }

  /**
   * Rebuilds the state. It throws whatever the app throws, and also throws if the result differs
   * from the original.
   */
  State rebuild(App app) {
    State state = app.restore(baseJson);
    for (Step step : steps) {
      if (step.wasHeld) {
        ((Hold) VersionedState.holdAgain(state, step.opsJson)).apply(step.seq);
      } else {
        AppResultValidator.require(
            state.apply(step.opsJson, step.seq).isEmpty(), "what applied once applies again");
      }
    }
    AppResultValidator.require(
        hash.equals(state.hash()), "a restored state has its original's hash");
    return state;
  }

  private long budgetBytes() {
    return Math.max(MIN_STEP_BYTES, (long) STEP_BYTES_PER_BASE_BYTE * baseJson.length);
  }
}
