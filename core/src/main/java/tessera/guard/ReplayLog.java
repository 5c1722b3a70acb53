package tessera.guard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.app.App;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.MalformedException;

/**
 * What is needed to rebuild a state: the JSON of an earlier state (the base), and the calls that
 * were made since. An <em>exact</em> log has all of them. One from before {@link
 * Formats#EXACT_REPLAY} has only the applied edits, and ignores the other steps that it is given.
 */
final class ReplayLog {
  private static final Logger LOG = LoggerFactory.getLogger(ReplayLog.class);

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

  /** Limits the time that a replay may spend on reads. */
  static final int MAX_READS = 1_024;

  private static final byte[] NOTHING = {};

  private final boolean isExact;
  private final byte[] baseJson;
  private final List<Step> steps = new ArrayList<>();
  private final SearchingReplay search;
  private int reads;
  private long stepBytes;
  private StateHash hash;

  // The length of the state's JSON, and stepBytes when it was taken. Replicas may differ in these.
  private long measuredBytes;
  private long measuredAtStepBytes;

  /** The steps for which a new base proved no smaller. Replicas may differ in this too. */
  private long triedStepBytes;

  /** What each byte of edits added to the JSON between the last two measurements, or at least 1. */
  private double growthPerStepByte = 1;

  private ReplayLog(boolean isExact, byte[] baseJson, StateHash hash) {
    this.isExact = isExact;
    this.baseJson = baseJson;
    this.search = new SearchingReplay(baseJson, steps);
    this.hash = hash;
    this.measuredBytes = baseJson.length;
  }

  static ReplayLog of(State state) {
    return new ReplayLog(false, AppResultValidator.jsonOf(state), requireNonNull(state.hash()));
  }

  /** Turns a log without steps into an exact one, which begins by asking for these holds again. */
  ReplayLog exactWith(List<byte[]> heldParts) {
    var log = new ReplayLog(true, baseJson, hash);
    holdingAgain(heldParts).forEach(log::add);
    return log;
  }

  private static List<Step> holdingAgain(List<byte[]> parts) {
    return parts.stream().map(part -> Step.of(Step.Kind.HOLD_AGAIN, part, 0)).toList();
  }

  boolean isExact() {
    return isExact;
  }

  /** Reads the output of {@link GuardedState#toBackup}. It throws whatever the app throws. */
  static ReplayLog fromBackup(byte[] saved, App app) {
    return isInBackup(saved)
        ? read(new Decoder(saved, 1, saved.length - 1))
        : new ReplayLog(false, saved, requireNonNull(app.restore(saved).hash()));
  }

  static boolean isInBackup(byte[] saved) {
    return saved.length > 0 && saved[0] == NOT_JSON;
  }

  static boolean isExactInBackup(byte[] saved) {
    return isInBackup(saved) && new Decoder(saved, 1, saved.length - 1).number() == 0;
  }

  byte[] toBackup() {
    return writeTo(newEncoder().number(NOT_JSON));
  }

  static ReplayLog read(byte[] bytes) {
    return read(new Decoder(bytes));
  }

  /** An exact log begins with an empty field, where an older one has its base. */
  static ReplayLog read(Decoder in) {
    byte[] first = in.bytes();
    boolean isExact = first.length == 0;
    var log =
        new ReplayLog(
            isExact, isExact ? in.bytes() : first, new StateHash(in.fixed64(), in.fixed64()));
    var held = new ArrayList<byte[]>();
    in.list(from -> isExact ? readStep(from, held) : readAppliedStep(from)).forEach(log::add);
    return log;
  }

  private static Step readAppliedStep(Decoder in) {
    byte[] opsJson = in.bytes();
    long seq = in.number();
    return Step.of(in.flag() ? Step.Kind.COMMIT : Step.Kind.EDIT, opsJson, seq);
  }

  private static Step readStep(Decoder in, List<byte[]> held) {
    Step.Kind kind = in.choice(Step.Kind.values());
    long seq = in.number();
    if (kind.endsHold()) {
      int place = in.int31();
      if (place >= held.size()) {
        throw new MalformedException("a replay log ends a hold that is not open");
      }
      return new Step(kind, held.remove(place), seq, place);
    }
    var step = Step.of(kind, in.bytes(), seq);
    if (kind.opensHold()) {
      held.add(step.opsJson());
    }
    return step;
  }

  private void writeStep(Step step, Encoder out) {
    if (!isExact) {
      out.bytes(step.opsJson()).number(step.seq()).flag(step.kind() == Step.Kind.COMMIT);
    } else if (step.kind().endsHold()) {
      out.choice(step.kind()).number(step.seq()).number(step.hold());
    } else {
      out.choice(step.kind()).number(step.seq()).bytes(step.opsJson());
    }
  }

  byte[] toBytes() {
    return writeTo(newEncoder());
  }

  /** Returns an encoder that need not grow, because a step takes less in it than it counts for. */
  private Encoder newEncoder() {
    long open = heldParts().stream().mapToLong(part -> STEP_OVERHEAD_BYTES + part.length).sum();
    long uncounted = open + 3L * reads + STEP_OVERHEAD_BYTES;
    return new Encoder(Math.toIntExact(baseJson.length + stepBytes + uncounted));
  }

  private byte[] writeTo(Encoder encoder) {
    return (isExact ? encoder.bytes(NOTHING) : encoder)
        .bytes(baseJson)
        .fixed64(hash.high())
        .fixed64(hash.low())
        .list(steps, this::writeStep)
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
    add(step);
  }

  /**
   * Adds a call that has left the hash as it was. A hold counts only at its end, or large open
   * holds would make every log long. Reads never count, so that all replicas rebase together.
   */
  void add(Step step) {
    if (isExact || step.kind().takesSeq()) {
      steps.add(step);
      if (step.kind().isRead()) {
        reads++;
      } else if (!step.kind().opensHold()) {
        stepBytes += STEP_OVERHEAD_BYTES + step.opsJson().length;
      }
    }
  }

  boolean hasRoomForRead() {
    return reads < MAX_READS;
  }

  /** Returns a copy that has one more step. */
  ReplayLog followedBy(Step last) {
    var log = new ReplayLog(isExact, baseJson, hash);
    steps.forEach(log::add);
    log.add(last);
    return log;
  }

  /** Returns the parts that an exact log leaves held, oldest first. */
  List<byte[]> heldParts() {
    var held = new ArrayList<byte[]>();
    for (Step step : isExact ? steps : List.<Step>of()) {
      if (step.kind().opensHold()) {
        held.add(step.opsJson());
      } else if (step.kind().endsHold()) {
        held.remove(step.hold());
      }
    }
    return held;
  }

  /** Builds the state as a test, and throws whatever {@link #rebuild} would. */
  void rehearse(App app) {
    var unused = rebuild(app, List.of(), () -> {});
  }

  /**
   * Builds the state that takes the place of the present one. It throws whatever the app throws,
   * and also throws if the result differs from the original.
   *
   * @param heldParts the open holds, which only an exact log knows by itself
   */
  Replay rebuild(App app, List<byte[]> heldParts) {
    return rebuild(app, heldParts, this::forgetReads);
  }

  /**
   * A read should change nothing, and is costly. So reads are replayed only if the state cannot be
   * rebuilt without them.
   */
  private Replay rebuild(App app, List<byte[]> heldParts, Runnable ifReadsAreOmitted) {
    if (!isExact) {
      return checked(Replay.of(() -> search.build(app), holdingAgain(heldParts)));
    }
    Supplier<State> base = () -> app.restore(baseJson);
    if (reads > 0) {
      try {
        List<Step> ordered = steps.stream().filter(step -> !step.kind().isRead()).toList();
        Replay replay = checked(Replay.of(base, ordered));
        ifReadsAreOmitted.run();
        return replay;
      } catch (Throwable thrown) {
        LOG.warn("a read seems to have changed a state of app {}", app.name(), thrown);
      }
    }
    return checked(Replay.of(base, steps));
  }

  private void forgetReads() {
    steps.removeIf(step -> step.kind().isRead());
    reads = 0;
  }

  private Replay checked(Replay replay) {
    AppResultValidator.require(
        hash.equals(replay.hash()), "a restored state has its original's hash");
    return replay;
  }

  List<Step> appliedSteps() {
    return steps.stream().filter(step -> step.kind().takesSeq()).toList();
  }

  /** Returns a log with the same base, whose applied edits lead to a state with that hash. */
  ReplayLog withAppliedSteps(List<Step> applied, StateHash hashAfter) {
    var log = new ReplayLog(false, baseJson, hashAfter);
    applied.forEach(log::add);
    return log;
  }

  /** Applies these edits to the base. It throws whatever the app throws. */
  State replay(App app, List<Step> applied) {
    return new SearchingReplay(baseJson, applied).build(app);
  }

  private long budgetBytes() {
    return Math.max(MIN_STEP_BYTES, (long) STEP_BYTES_PER_BASE_BYTE * baseJson.length);
  }
}
