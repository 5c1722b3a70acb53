package tessera.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.archive.ArchiveSettings;
import tessera.archive.Entry;

/** Tests what an archive does for copies between servers. */
final class ArchiveCopyTest {
  private final ArchiveFixture fixture = new ArchiveFixture(1, 1);
  private final ArchiveFixture.Owner owner = fixture.owners.get(0);

  @Test
  void aParcelGivesItsEntriesBack() {
    List.of(0, 5, 16, 17, 300, 70_000).forEach(bytes -> owner.append(3, bytes));
    List<Entry> sent = owner.entries.subList(2, owner.entries.size());

    assertThat(unpack(pack(sent), 2, sent.size()))
        .zipSatisfy(
            sent,
            (got, entry) -> {
              assertThat(got.ordinal()).isEqualTo(entry.ordinal());
              assertThat(got.millis()).isEqualTo(entry.millis());
              assertThat(got.content().rest()).isEqualTo(entry.bytes());
            });
  }

  @Test
  void aParcelThatIsDamagedOrIsNotTheOneAskedForGivesNothing() {
    owner.append(10, 100);
    byte[] parcel = pack(owner.entries);

    assertThat(unpack(parcel, 1, 10)).isEmpty();
    assertThat(unpack(parcel, 0, 11)).isEmpty();
    parcel[parcel.length / 2] ^= 1;
    assertThat(unpack(parcel, 0, 10)).isEmpty();
  }

  @Test
  void copiesShareOneRate() {
    long tenthOfASecond = ArchiveSettings.small().copyBytesPerSecond() / 10;
    int[] rounds = {0};
    var copy =
        new Runnable() {
          @Override
          public void run() {
            rounds[0]++;
            fixture.archive.afterCopyRoom(tenthOfASecond, this);
          }
        };

    copy.run();
    copy.run();
    fixture.rig.runFor(MILLISECONDS.toNanos(2_050));

    // Each has fetched once more than it has waited for, and the first had a burst's credit.
    assertThat(rounds[0]).isEqualTo(20 + 2 + 1);
  }

  private byte[] pack(List<Entry> entries) {
    var parcels = new ArrayList<byte[]>();
    fixture.archive.pack(entries, parcels::add);
    fixture.rig.runUntil(() -> !parcels.isEmpty());
    return parcels.get(0);
  }

  private List<Entry> unpack(byte[] parcel, long after, int count) {
    var results = new ArrayList<List<Entry>>();
    fixture.archive.unpack(parcel, after, count, results::add);
    fixture.rig.runUntil(() -> !results.isEmpty());
    return results.get(0);
  }
}
