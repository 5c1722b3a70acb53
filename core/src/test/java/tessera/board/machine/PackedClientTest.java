package tessera.board.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tessera.api.EditId;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;

final class PackedClientTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final EditId EDIT = new EditId("ann", "tab", 7);
  private static final EditOutcome OUTCOME = EditOutcome.appliedAt(41, 5);

  @Test
  void aVisitorTakesAFifthOfTheMemoryUntilItIsLookedUp() {
    DedupTable table = withVisitor();
    long[] charged = {0};
    table.observe((subject, bytes) -> charged[0] += subject.equals("ann") ? bytes : 0);
    long packedBytes = charged[0];
    byte[] snapshot = snapshotOf(table);

    assertThat(table.find(EDIT)).isEqualTo(OUTCOME);

    assertThat(charged[0]).isEqualTo(table.bytes()).isGreaterThan(5 * packedBytes);
    assertThat(snapshotOf(table)).isEqualTo(snapshot);
    assertThat(DedupTable.read(new Decoder(snapshot), Formats.FIRST_VERSIONED).digest())
        .isEqualTo(table.digest());
    table.packClients();
    assertThat(charged[0]).isEqualTo(packedBytes);
    table.discard();
    assertThat(charged[0]).isZero();
  }

  @Test
  void everyFlippedBitIsNoticed() {
    long soundDigest = withVisitor().digest();
    for (int bit = 0; bit < Byte.SIZE * packedIn(withVisitor()).length; bit++) {
      DedupTable table = withVisitor();
      packedIn(table)[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));

      assertThat(table.isSoundFor(EDIT)).isFalse();
      assertThat(table.digest()).isNotEqualTo(soundDigest);
    }
  }

  @Test
  void clientsAgeInTheSameOrderWhetherTheyArePackedOrNot() {
    var index = new ClientIndex((client, bytes) -> {});
    var lastTicks = new HashMap<String, Long>();
    var random = new Random(1);
    for (long step = 0; step < 20_000; step++) {
      long tick = step / 3;
      var name = ClientName.of(new EditId("ann", "c" + random.nextInt(900), step));
      ClientOutcomes known = index.find(name);
      ClientOutcomes client = known == null ? new ClientOutcomes(name) : known;
      client.add(step + 1, OUTCOME, NOW_MILLIS, tick);
      client.trim(step, 0);
      if (known == null) {
        index.enter(client);
      }
      if (random.nextBoolean()) {
        assertThat(index.pack(client)).isPositive();
      }
      lastTicks.put(name.text(), tick);

      long horizon = tick - (step % 5_000 == 4_999 ? 0 : 200 + random.nextInt(50));
      List<String> due =
          lastTicks.entrySet().stream()
              .filter(entry -> entry.getValue() < horizon)
              .map(Map.Entry::getKey)
              .sorted(Comparator.<String, Long>comparing(lastTicks::get).thenComparing(it -> it))
              .toList();
      assertThat(index.removeOlderThan(horizon)).map(it -> it.name().text()).isEqualTo(due);
      due.forEach(lastTicks::remove);
    }
  }

  private static DedupTable withVisitor() {
    var table = new DedupTable();
    table.remember(EDIT, NOW_MILLIS, 0, OUTCOME);
    return table;
  }

  private static byte[] packedIn(DedupTable table) {
    return (byte[]) table.clients().iterator().next();
  }

  private static byte[] snapshotOf(DedupTable table) {
    var out = new Encoder();
    table.write(out);
    return out.toBytes();
  }
}
