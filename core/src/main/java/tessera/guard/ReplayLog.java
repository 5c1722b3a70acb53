package tessera.guard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import tessera.app.App;
import tessera.app.State;
import tessera.app.StateHash;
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

  /** The app's objects are guessed to take this many times their JSON. */
  private static final int HEAP_PER_JSON_BYTE = 4;

  /** The JSON is not measured again before edits may have added this fraction to it. */
  private static final int MEASURED_PER_NEW_BYTE = 8;

  /** In a backup this byte precedes a log. No JSON text begins with it. */
  private static final byte NOT_JSON = 0;

  record Step(byte[] opsJson, long seq, boolean wasHeld) {}

  private final byte[] baseJson;
  private final List<Step> steps = new ArrayList<>();
  private final Replay replay;
  private long stepBytes;
  private StateHash hash;

  // The length of the state's JSON, and stepBytes when it was taken. Replicas may differ in these.
  private long measuredBytes;
  private long measuredAtStepBytes;

  /** The steps for which a new base proved no smaller. Replicas may differ in this too. */
  private long triedStepBytes;

  /** What each byte of edits added to the JSON between the last two measurements, or at least 1. */
  private double growthPerStepByte = 1;

  private ReplayLog(byte[] baseJson, StateHash hash) {
    this.baseJson = baseJson;
    this.replay = new Replay(baseJson, steps);
    this.hash = hash;
    this.measuredBytes = baseJson.length;
  }

  static ReplayLog of(State state) {
    return new ReplayLog(AppResultValidator.jsonOf(state), requireNonNull(state.hash()));
  }

  /** Reads the output of {@link GuardedState#toBackup}. It throws whatever the app throws. */
  static ReplayLog fromBackup(byte[] saved, App app) {
    return isInBackup(saved)
        ? read(new Decoder(saved, 1, saved.length - 1))
        : new ReplayLog(saved, requireNonNull(app.restore(saved).hash()));
  }

  static boolean isInBackup(byte[] saved) {
    return saved.length > 0 && saved[0] == NOT_JSON;
  }

  byte[] toBackup() {
    return writeTo(newEncoder().number(NOT_JSON));
  }

  static ReplayLog read(byte[] bytes) {
    return read(new Decoder(bytes));
  }

  static ReplayLog read(Decoder in) {
    var replayLog = new ReplayLog(in.bytes(), new StateHash(in.fixed64(), in.fixed64()));
    for (Step step : in.list(from -> new Step(from.bytes(), from.number(), from.flag()))) {
      replayLog.add(step, replayLog.hash);
    }
    return replayLog;
  }

  byte[] toBytes() {
    return writeTo(newEncoder());
  }

  /** Returns an encoder that need not grow, because a step takes less in it than it counts for. */
  private Encoder newEncoder() {
    return new Encoder(Math.toIntExact(baseJson.length + stepBytes + STEP_OVERHEAD_BYTES));
  }

  private byte[] writeTo(Encoder encoder) {
    return encoder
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

  long untriedStepBytes() {
    return stepBytes - triedStepBytes;
  }

  void onRebaseTried() {
    triedStepBytes = stepBytes;
  }

  /** Returns the heap of this log and its state, if each edit has added its size to the state. */
  long memoryBytes() {
    return memoryBytesOfBase(baseJson.length) + 2 * stepBytes;
  }

  static long memoryBytesOfBase(int jsonBytes) {
    return (1L + HEAP_PER_JSON_BYTE) * jsonBytes;
  }

  /**
   * Works like {@link #memoryBytes()}, but is never less than the objects of a state that has been
   * grown by its edits. A new base, as after a restore, then adds at most a quarter. The JSON is
   * measured once to learn how much the edits add, and then only if it may matter, which is a few
   * times between two bases.
   */
  long memoryBytes(Supplier<OptionalInt> jsonBytes) {
    if ((measuredAtStepBytes == 0 || HEAP_PER_JSON_BYTE * likelyJsonBytes() > memoryBytes())
        && likelyJsonBytes() - measuredBytes > measuredBytes / MEASURED_PER_NEW_BYTE) {
      measure(jsonBytes);
    }
    return Math.max(memoryBytes(), HEAP_PER_JSON_BYTE * likelyJsonBytes());
  }

  /** Takes the length of the JSON, if there have been edits since it was last taken. */
  void measure(Supplier<OptionalInt> jsonBytes) {
    if (stepBytes > measuredAtStepBytes) {
      long length = jsonBytes.get().orElse(baseJson.length);
      growthPerStepByte =
          Math.max(1, (double) (length - measuredBytes) / (stepBytes - measuredAtStepBytes));
      measuredBytes = length;
      measuredAtStepBytes = stepBytes;
    }
  }

  long likelyJsonBytes() {
    return measuredBytes + (long) (growthPerStepByte * (stepBytes - measuredAtStepBytes));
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
    State state = replay.build(app);
    AppResultValidator.require(
        hash.equals(state.hash()), "a restored state has its original's hash");
    return state;
  }

  List<Step> steps() {
    return List.copyOf(steps);
  }

  /** Returns a log with the same base, whose steps lead to a state with that hash. */
  ReplayLog withSteps(List<Step> others, StateHash hashAfter) {
    var log = new ReplayLog(baseJson, hashAfter);
    others.forEach(step -> log.add(step, hashAfter));
    return log;
  }

  /** Applies these steps to the base. It throws whatever the app throws. */
  State replay(App app, List<Step> taken) {
    return new Replay(baseJson, taken).build(app);
  }

  private long budgetBytes() {
    return Math.max(MIN_STEP_BYTES, (long) STEP_BYTES_PER_BASE_BYTE * baseJson.length);
  }
}
