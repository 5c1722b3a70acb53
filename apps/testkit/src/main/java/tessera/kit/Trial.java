package tessera.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.Rejection;
import tessera.app.SelfCheckingState;
import tessera.app.VersionedState;
import tools.jackson.databind.JsonNode;

/**
 * One random history of one board, run on four copies: the original, a twin that gets the same
 * calls, one that gets other {@code seq}s, and one that is occasionally restored from a snapshot.
 * The oracle for holds is the app itself, run on a copy that has no holds.
 */
@SuppressWarnings("NullAway.Init") // run() creates the copies, so that it can report what they
// throw.
final class Trial {
  private static final int MAX_OPEN_HOLDS = 4;
  private static final int CALLS_SHOWN = 30;
  private static final long SEQ_OFFSET_AFTER_A_LOSS = 1L << 40;

  private final App app;
  private final Edits edits;
  private final long seed;
  private final Random random;
  private final SeenStates seenStates;
  private final List<String> transcript = new ArrayList<>();
  private final List<String> held = new ArrayList<>();
  private ReplicaModel original;
  private ReplicaModel twin;
  private ReplicaModel restarted;
  private ReplicaModel renumbered;
  private long seq;

  Trial(App app, Edits edits, long seed, SeenStates seenStates) {
    this.app = app;
    this.edits = edits;
    this.seed = seed;
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.seenStates = seenStates;
  }

  /** Runs the trial, and returns a transcript of each call and its result. */
  List<String> run(String initJson, int steps) {
    try {
      transcript.add("create " + initJson);
      original = new ReplicaModel(app.create(initJson.getBytes(UTF_8)));
      twin = new ReplicaModel(app.create(initJson.getBytes(UTF_8)));
      requireAlike(twin, Rule.DETERMINISM);
      renumbered = new ReplicaModel(app.create(initJson.getBytes(UTF_8)), SEQ_OFFSET_AFTER_A_LOSS);
      restart();
      for (int i = 0; i < steps; i++) {
        step();
      }
      return transcript;
    } catch (RuntimeException | StackOverflowError thrown) {
      Violation violation = violation(Rule.NO_THROW, thrown.toString());
      violation.initCause(thrown);
      throw violation;
    }
  }

  private void step() {
    switch (random.nextInt(10)) {
      case 0 -> restart();
      case 1 -> release();
      case 2, 3 -> commit();
      case 4, 5, 6 -> anEdit().filter(ops -> held.size() < MAX_OPEN_HOLDS).ifPresent(this::hold);
      default -> anEdit().ifPresent(this::apply);
    }
    requireHoldsToApply();
    requireToMatchItsHash();
  }

  /** Only the twin is asked, so that a check which changes it shows as a difference. */
  private void requireToMatchItsHash() {
    if (twin.state instanceof SelfCheckingState own) {
      require(own.matchesItsHash(), Rule.SELF_CHECK, () -> "it is false of " + twin.json());
      requireAlike(twin, Rule.SELF_CHECK);
    }
  }

  private Optional<String> anEdit() {
    String ops = edits.next(random, original.json());
    try {
      app.validate(ops.getBytes(UTF_8));
      return Optional.of(ops);
    } catch (BadInputException malformed) {
      return Optional.empty();
    }
  }

  private void apply(String ops) {
    JsonNode before = original.json();
    ReplicaModel unheld = unheld();
    Optional<Rejection> rejection = onAll("apply " + ops, copy -> copy.apply(ops, seq + 1));
    if (rejection.isPresent()) {
      requireUnchanged(before);
      checkRejection(rejection.get(), ops);
    } else {
      requireAlike(unheld, rejection, unheld.apply(ops, ++seq), Rule.SNAPSHOTS);
      seenStates.saw(SeenStates.Outcome.AN_EDIT_APPLIED);
    }
  }

  private void hold(String ops) {
    JsonNode before = original.json();
    Optional<Rejection> rejection = onAll("hold " + ops, copy -> copy.hold(ops));
    requireUnchanged(before);
    rejection.ifPresentOrElse(no -> checkRejection(no, ops), () -> held.add(ops));
  }

  private void commit() {
    if (!held.isEmpty()) {
      int hold = random.nextInt(held.size());
      String ops = held.remove(hold);
      ReplicaModel unheld = unheld();
      onAll("apply the held " + ops, copy -> copy.commit(hold, seq + 1));
      requireAlike(unheld, Optional.empty(), unheld.apply(ops, ++seq), Rule.SOUND_HOLDS);
      seenStates.saw(SeenStates.Outcome.A_HOLD_APPLIED);
    }
  }

  private void release() {
    if (!held.isEmpty()) {
      int hold = random.nextInt(held.size());
      JsonNode before = original.json();
      onAll("release " + held.remove(hold), copy -> copy.release(hold));
      requireUnchanged(before);
    }
  }

  private void restart() {
    transcript.add("restore, and hold again");
    restarted = unheld();
    for (String ops : held) {
      require(restarted.hold(ops).isEmpty(), Rule.SNAPSHOTS, () -> "it does not grant " + ops);
    }
    requireAlike(restarted, Rule.SNAPSHOTS);
  }

  private Optional<Rejection> onAll(String name, Function<ReplicaModel, Optional<Rejection>> call) {
    transcript.add(name);
    Optional<Rejection> result = call.apply(original);
    transcript.add("  " + describe(result) + ", " + original.state.hash());
    requireAlike(twin, result, call.apply(twin), Rule.DETERMINISM);
    requireAlike(restarted, result, call.apply(restarted), Rule.SNAPSHOTS);
    require(
        original.state instanceof VersionedState
            || call.apply(renumbered).isPresent() == result.isPresent(),
        Rule.VERSIONS,
        () -> "a copy whose edits had other seqs judges otherwise");
    return result;
  }

  /**
   * Checks a rejection. A client gives up on any reason but "held", so the edit must then fail
   * however the holds end.
   */
  private void checkRejection(Rejection rejection, String ops) {
    if (rejection.reason().equals(Rejection.HELD)) {
      require(!held.isEmpty(), Rule.HELD, () -> "there is no hold");
      seenStates.saw(SeenStates.Outcome.AN_EDIT_MET_A_HOLD);
      return;
    }
    seenStates.saw(SeenStates.Outcome.AN_EDIT_REJECTED);
    List<String> parts = shuffledHolds().subList(0, random.nextInt(held.size() + 1));
    require(
        afterApplying(parts).apply(ops, seq + parts.size() + 1).isPresent(),
        Rule.HELD,
        () -> "it fits if the holds are released, but for these that are applied: " + parts);
  }

  private void requireHoldsToApply() {
    if (!held.isEmpty()) {
      afterApplying(shuffledHolds());
    }
  }

  private List<String> shuffledHolds() {
    List<String> parts = new ArrayList<>(held);
    Collections.shuffle(parts, random);
    return parts;
  }

  private ReplicaModel afterApplying(List<String> parts) {
    ReplicaModel copy = unheld();
    for (int i = 0; i < parts.size(); i++) {
      Optional<Rejection> result = copy.apply(parts.get(i), seq + 1 + i);
      require(result.isEmpty(), Rule.SOUND_HOLDS, () -> parts + " end in " + describe(result));
    }
    return copy;
  }

  private ReplicaModel unheld() {
    return new ReplicaModel(app.restore(original.state.toJson()));
  }

  private void requireUnchanged(JsonNode before) {
    JsonNode after = original.json();
    require(before.equals(after), Rule.ATOMICITY, () -> before + " became " + after);
  }

  private void requireAlike(
      ReplicaModel other, Optional<Rejection> expected, Optional<Rejection> actual, Rule rule) {
    require(expected.equals(actual), rule, () -> "another copy says " + describe(actual));
    requireAlike(other, rule);
  }

  private void requireAlike(ReplicaModel other, Rule rule) {
    JsonNode state = original.json();
    require(state.equals(other.json()), rule, () -> state + " is elsewhere " + other.json());
    Optional<String> contradiction =
        seenStates
            .enter(state, original.state.hash())
            .or(() -> seenStates.enter(state, other.state.hash()));
    require(contradiction.isEmpty(), Rule.HASHES, contradiction::orElseThrow);
  }

  private void require(boolean holds, Rule rule, Supplier<String> evidence) {
    if (!holds) {
      throw violation(rule, evidence.get());
    }
  }

  private Violation violation(Rule rule, String evidence) {
    var last = transcript.subList(Math.max(0, transcript.size() - CALLS_SHOWN), transcript.size());
    return new Violation(
        rule, "Seed %d ends with%n  %s%n%s".formatted(seed, String.join("\n  ", last), evidence));
  }

  private static String describe(Optional<Rejection> result) {
    return result.map(no -> no.reason() + " (" + no.message() + ")").orElse("ok");
  }
}
