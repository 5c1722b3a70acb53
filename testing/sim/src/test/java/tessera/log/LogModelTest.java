package tessera.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.text;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.log.Log.Namespace;

/**
 * Tests the log against a model, with random operations and faults. {@code -Dlog.seeds=N} runs more
 * seeds, and {@code -Dlog.firstSeed=S} sets the first seed.
 */
final class LogModelTest {
  private enum Moves {
    NONE,
    COPIES,
    COPIES_AND_FRAMES
  }

  @Test
  void aCrashKeepsAPrefixAndDamageIsNeverSilent() {
    runSeeds(false, Moves.NONE);
  }

  @Test
  void theSameHoldsForCheckpointsInPieces() {
    runSeeds(true, Moves.NONE);
  }

  @Test
  void theSameHoldsForLedgersThatAreCarriedForward() {
    runSeeds(true, Moves.COPIES);
  }

  @Test
  void theSameHoldsForFramesThatAreMovedOneByOne() {
    runSeeds(true, Moves.COPIES_AND_FRAMES);
  }

  /** On these seeds a full disk copies damage, which is rare. */
  @ParameterizedTest
  @ValueSource(longs = {836, 2113, 3664, 4079, 4525})
  void theSameHoldsForCopiesWithALostPiece(long seed) {
    new Run(seed, true, Moves.COPIES, new TreeMap<>()).run();
  }

  private static void runSeeds(boolean withPieces, Moves moves) {
    long first = Long.getLong("log.firstSeed", 0);
    Map<String, Long> reached = new TreeMap<>();
    LongStream.range(first, first + Long.getLong("log.seeds", 300))
        .forEach(
            seed -> {
              try {
                new Run(seed, withPieces, moves, reached).run();
              } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("replay: -Dlog.seeds=1 -Dlog.firstSeed=" + seed, e);
              }
            });
    System.out.println("The log's rare paths: " + reached);
    if (first == 0) {
      assertThat(reached).allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
    }
  }

  private static final class Run {
    private static final int GROUPS = 5;
    private static final int LEDGERS = GROUPS + 2;
    private static final int STEPS = 600;
    private static final List<String> RARE_PATHS =
        List.of(
            "log_torn_tails_total",
            "log_flaws_total",
            "log_damaged_ledgers_total",
            "log_read_failures_total",
            "log_segments_reclaimed_total",
            "log_ledgers_moved_total",
            "log_disk_full");

    private final LogFixture rig;
    private final SplittableRandom random;
    private final Map<String, Long> reached;
    private final int maxFlips;
    private final int crashOneIn;

    /** All ledgers after each change since the last start. */
    private final List<List<LedgerModel>> timeline = new ArrayList<>();

    /** The same for all earlier starts, as far as it outlived them. */
    private final List<List<LedgerModel>> past = new ArrayList<>();

    private final boolean withPieces;
    private final boolean withCarrying;
    private final Moves moves;

    /** The pieces that each ledger has written for its next checkpoint. */
    private final Map<Integer, List<String>> pieces = new TreeMap<>();

    /** The ledgers of which a copy could not read some part. */
    private final Set<Integer> metDamage = new HashSet<>();

    private int synced;
    private int flips;
    private boolean reclaimed;
    private int payloads;

    Run(long seed, boolean withPieces, Moves moves, Map<String, Long> reached) {
      this.withPieces = withPieces;
      this.moves = moves;
      this.withCarrying = moves != Moves.NONE;
      this.random = new SplittableRandom(seed);
      this.reached = reached;
      int segmentBytes = 1024 << random.nextInt(3);
      this.rig =
          new LogFixture(
              random.nextLong(),
              new LogSettings(
                  segmentBytes,
                  random.nextInt(128, segmentBytes / 4 + 1),
                  random.nextInt(1, 4),
                  segmentBytes * random.nextLong(5, 30),
                  1 << 20,
                  MILLISECONDS.toNanos(5),
                  MILLISECONDS.toNanos(1),
                  MILLISECONDS.toNanos(10)));
      if (moves == Moves.COPIES_AND_FRAMES) {
        rig.inNewestFormat();
      }
      this.maxFlips = List.of(0, 1, 1, 5, 60).get(random.nextInt(5));
      this.crashOneIn = List.of(3, 20, 100).get(random.nextInt(3));
      timeline.add(IntStream.range(0, LEDGERS).mapToObj(i -> LedgerModel.blank()).toList());
      offerCheckpoints();
    }

    void run() {
      for (int step = 0; step < STEPS; step++) {
        change(random.nextInt(LEDGERS));
        disturb();
        noteEvacuations();
        if (random.nextInt(crashOneIn) == 0) {
          crash();
        }
      }
      rig.disk.setFull(false);
      rig.settle();
      assertThat(rig.log.hasRoom()).isTrue();
      synced = timeline.size() - 1;
      crash();
    }

    private void change(int id) {
      LedgerModel model = now(id);
      if (withPieces && !isHistory(id) && model.lastIndex() > 0 && random.nextInt(4) == 0) {
        writePiece(id);
        return;
      }
      if (withCarrying && !isHistory(id) && random.nextInt(8) == 0) {
        carryForward(id);
        return;
      }
      int choice = random.nextInt(100);
      if (choice < 10) {
        String state = payload();
        ledger(id).putState(bytes(state));
        record(id, model.putState(state));
      } else if (choice < 12) {
        ledger(id).erase();
        pieces.remove(id);
        record(id, LedgerModel.blank());
      } else if (choice < 18 && !isHistory(id)) {
        checkpoint(id, choice < 16);
      } else {
        long index = model.lastIndex() + 1;
        if (choice < 28) {
          index = random.nextLong(model.checkpointIndex() + 1, index + (isHistory(id) ? 3 : 1));
        }
        String record = payload();
        ledger(id).append(index, bytes(record));
        record(id, model.append(index, record));
      }
    }

    /** This changes nothing in the model. */
    private void carryForward(int id) {
      pieces.remove(id);
      if (moves == Moves.COPIES_AND_FRAMES && now(id).lastIndex() > 0 && random.nextInt(4) > 0) {
        metDamage.add(id); // Later damage to a listed frame cuts the ledger off too.
        reclaimed = true; // Moved records do not outlast the next checkpoint.
        ((StoredLedger) ledger(id)).evacuate(() -> {});
      } else {
        ledger(id).carryForward(() -> metDamage.add(id));
      }
    }

    /** A full disk evacuates ledgers unasked, and damage to a listed frame cuts the ledger off. */
    private void noteEvacuations() {
      IntStream.range(0, GROUPS)
          .filter(id -> ((StoredLedger) ledger(id)).isListed())
          .forEach(metDamage::add);
    }

    private void writePiece(int id) {
      if (!pieces.containsKey(id) || random.nextInt(5) == 0) {
        pieces.put(id, new ArrayList<>());
      }
      List<String> written = requireNonNull(pieces.get(id));
      String piece = payload();
      ledger(id).writePiece(written.size(), bytes(piece));
      written.add(piece);
    }

    private void checkpoint(int id, boolean own) {
      LedgerModel model = now(id);
      long index =
          own
              ? Math.max(model.checkpointIndex(), model.lastIndex() - random.nextInt(3))
              : random.nextLong(model.lastIndex() + 5);
      String checkpoint = payload();
      List<String> after =
          own ? List.copyOf(model.records().tailMap(index, false).values()) : List.of(payload());
      List<byte[]> afterBytes = after.stream().map(LogFixture::bytes).toList();
      List<String> written = pieces.remove(id);
      if (own && written != null && random.nextInt(5) > 0) {
        ledger(id).completeCheckpoint(index, bytes(checkpoint), afterBytes);
        checkpoint = String.join("", written) + checkpoint;
      } else if (own) {
        ledger(id).checkpoint(index, bytes(checkpoint), afterBytes);
      } else {
        ledger(id).replace(index, bytes(checkpoint), afterBytes);
      }
      record(id, model.checkpoint(index, checkpoint, after, own));
    }

    private void offerCheckpoints() {
      IntStream.range(0, GROUPS)
          .forEach(
              id ->
                  ledger(id)
                      .onCheckpointWanted(
                          () -> {
                            if (withCarrying && random.nextBoolean()) {
                              carryForward(id);
                            } else if (random.nextInt(4) > 0) {
                              checkpoint(id, true);
                            }
                          }));
    }

    private void disturb() {
      if (random.nextInt(3) == 0) {
        int changes = timeline.size() - 1;
        rig.log.afterSync(
            () -> {
              assertThat(changes).as("the order of afterSync").isGreaterThanOrEqualTo(synced);
              synced = changes;
            });
      }
      if (random.nextInt(8) == 0) {
        read(random.nextInt(LEDGERS));
      }
      if (random.nextInt(STEPS) < 2 * maxFlips && flips < maxFlips && rig.disk.flipBit()) {
        flips++;
      }
      if (random.nextInt(60) == 0) {
        rig.disk.setFull(random.nextInt(3) == 0);
      }
      if (random.nextBoolean()) {
        rig.runFor(random.nextLong(MILLISECONDS.toNanos(random.nextInt(10) == 0 ? 20 : 1)));
      }
    }

    private void read(int id) {
      Ledger ledger = ledger(id);
      long index = random.nextLong(ledger.firstIndex() - 1, ledger.lastIndex() + 2);
      int maxBytes = random.nextInt(500);
      var expected = new ArrayList<String>();
      long total = 0;
      for (long i = index; index >= ledger.firstIndex() && i <= ledger.lastIndex(); i++) {
        if (i == index || total < maxBytes) {
          String record = now(id).records().getOrDefault(i, "a record that the model lacks");
          expected.add(record);
          total += record.length();
        }
      }
      ledger.read(
          index,
          maxBytes,
          records ->
              assertThat(records.stream().map(LogFixture::text).toList())
                  .isEqualTo(flips == 0 ? expected : expected.subList(0, records.size())));
    }

    private void crash() {
      RARE_PATHS.forEach(name -> reached.merge(name, rig.metric(name), Long::sum));
      reclaimed |= rig.metric("log_segments_reclaimed_total") > 0;
      rig.restart();
      pieces.clear();
      List<LedgerModel> found = observe();
      int kept = timeline.size() - 1;
      while (kept >= synced && !explains(timeline.get(kept), found)) {
        kept--;
      }
      assertThat(kept)
          .as(
              "after %d flips, a prefix that explains\n%s\nsince\n%s",
              flips, found, timeline.get(synced))
          .isGreaterThanOrEqualTo(synced);
      List<LedgerModel> prefix = timeline.get(kept);
      past.addAll(timeline.subList(0, kept + 1));
      long newlyDamaged = rig.metric("log_damaged_ledgers_total");
      if (flips <= 1) {
        assertThat(newlyDamaged).as("ledgers damaged").isLessThanOrEqualTo(flips);
        assertThat(found.stream().filter(LedgerModel::damaged)).hasSizeLessThanOrEqualTo(flips);
      }
      timeline.clear();
      timeline.add(
          IntStream.range(0, LEDGERS)
              .mapToObj(id -> goOn(id, prefix.get(id), found.get(id)))
              .toList());
      synced = 0;
      offerCheckpoints();
    }

    /** The model goes on with all the old records, as any of them may still turn up. */
    private LedgerModel goOn(int id, LedgerModel expected, LedgerModel found) {
      if (!found.damaged() && found.isWhatRemainsOf(expected, isHistory(id))) {
        return expected.withDamaged(false);
      }
      if (isHistory(id)) {
        return found;
      }
      for (int i = past.size() - 1; i >= 0; i--) {
        if (found.isWhatRemainsOf(past.get(i).get(id), false)) {
          return past.get(i).get(id).withDamaged(found.damaged());
        }
      }
      // A copy with a lost piece is the ledger at the time of the copy, cut off before that piece.
      for (int i = past.size() - 1; i >= 0 && metDamage.contains(id) && found.damaged(); i--) {
        LedgerModel copied = past.get(i).get(id);
        LedgerModel cut =
            found.checkpoint() == null && found.records().isEmpty()
                ? copied.withStateOnly()
                : copied.cutAfter(found.lastIndex());
        if (found.isWhatRemainsOf(cut, false)) {
          return cut.withDamaged(true);
        }
      }
      throw new AssertionError("ledger " + id + " never held " + found);
    }

    private boolean explains(List<LedgerModel> expected, List<LedgerModel> found) {
      return IntStream.range(0, LEDGERS)
          .allMatch(id -> explains(expected.get(id), found.get(id), isHistory(id)));
    }

    private boolean explains(LedgerModel expected, LedgerModel found, boolean history) {
      if (flips == 0 && !reclaimed) {
        return found.equals(expected);
      }
      // With both its frames and the manifest that names them gone, a ledger leaves no trace. But
      // the log still knows that it lost something, and no ledger is worse off unless it says so.
      boolean noticed = rig.metric("log_flaws_total") > 0;
      return (flips > 1 && noticed && found.equals(LedgerModel.blank()))
          || (flips > 0 && noticed && found.damaged())
          || (found.damaged() == expected.damaged() && found.isWhatRemainsOf(expected, history));
    }

    /** Reads from a copy, so that the next crash can come before this log has written a byte. */
    private List<LedgerModel> observe() {
      LogFixture copy = rig.copy();
      return IntStream.range(0, LEDGERS).mapToObj(id -> observe(copy, id)).toList();
    }

    private LedgerModel observe(LogFixture copy, int id) {
      Ledger ledger = ledger(id);
      var checkpoints = new ArrayList<String>();
      var after = new ArrayList<String>();
      ledger.replay(bytes -> checkpoints.add(text(bytes)), bytes -> after.add(text(bytes)));
      var records = new TreeMap<Long, String>();
      long index = ledger.firstIndex();
      for (String record : copy.read(ledger(copy, id), index, Integer.MAX_VALUE)) {
        records.put(index++, record);
      }
      assertThat(index - 1).as("the last record that can be read").isEqualTo(ledger.lastIndex());
      long replayedAfter = ledger.lastIndex() - after.size();
      assertThat(after).isEqualTo(List.copyOf(records.tailMap(replayedAfter, false).values()));
      byte[] state = ledger.state();
      return new LedgerModel(
          state == null ? null : text(state),
          ledger.wasDamaged(),
          checkpoints.isEmpty() ? null : checkpoints.get(0),
          isHistory(id) ? 0 : replayedAfter,
          records);
    }

    private void record(int id, LedgerModel model) {
      var ledgers = new ArrayList<>(timeline.get(timeline.size() - 1));
      ledgers.set(id, model);
      timeline.add(ledgers);
    }

    private LedgerModel now(int id) {
      return timeline.get(timeline.size() - 1).get(id);
    }

    private Ledger ledger(int id) {
      return ledger(rig, id);
    }

    private static Ledger ledger(LogFixture rig, int id) {
      return rig.log.ledger(isHistory(id) ? Namespace.HISTORY : Namespace.GROUP, id % GROUPS);
    }

    private static boolean isHistory(int id) {
      return id >= GROUPS;
    }

    private String payload() {
      return payloads++ + "x".repeat(random.nextInt(random.nextInt(30) == 0 ? 3000 : 60));
    }
  }
}
