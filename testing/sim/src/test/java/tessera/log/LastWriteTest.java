package tessera.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.Build;

/** The last write before a loss of power is unreadable, so it may or may not have been synced. */
final class LastWriteTest {
  private final LogFixture rig = new LogFixture(1, LogSettings.small());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itCountsAsDamageAndItsImageHasItOnceItCanBeRead(boolean isListed) {
    loseLastWrite(isListed);
    assertThat(rig.group(1).wasDamaged()).isTrue();
    assertThat(rig.group(2).wasDamaged()).as("a ledger that it lacks").isEqualTo(!isListed);
    assertThat(imaged().wasDamaged()).isTrue();
    for (int i = 1; i < 40; i++) {
      rig.group(3).append(i, bytes("later"));
      rig.sync();
    }

    rig.disk.recoverSectors();
    rig.restart();

    assertThat(imaged().wasDamaged()).isFalse();
    assertThat(replay(imaged())).containsExactly("confirmed", "last");
    assertThat(replay(rig.group(1))).containsExactly("confirmed");
    assertThat(rig.group(1).wasDamaged()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noCrashDuringTheNextStartsHidesTheDamage(boolean isListed) {
    loseLastWrite(isListed);

    for (int micros = 0; micros < 2_000; micros += 100) {
      rig.runFor(1_000L * micros);
      rig.restart();
      assertThat(rig.group(1).wasDamaged()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onceItIsGivenUpItsImageHasAllBeforeIt(boolean isListed) {
    loseLastWrite(isListed);
    rig.settle();

    rig.disk.giveUpLastWrites();
    rig.restart();

    assertThat(imaged().wasDamaged()).isFalse();
    assertThat(replay(imaged())).containsExactly("confirmed");
  }

  @Test
  void nothingButTheLastWriteIsGivenUp() {
    confirm(true);
    rig.group(1).append(2, bytes("last"));
    rig.sync();
    spoil("confirmed");
    spoil("last");
    rig.restart();
    rig.settle();

    rig.disk.giveUpLastWrites();
    rig.restart();

    assertThat(imaged().wasDamaged()).isTrue();
  }

  @Test
  void norIsAWriteThatAMarkProvesToHaveBeenSynced() {
    confirm(true);
    rig.group(1).append(2, bytes("synced"));
    rig.sync();
    rig.group(1).append(3, bytes("last"));
    rig.sync();
    spoil("synced");
    spoil("last");
    rig.restart();
    rig.settle();

    rig.disk.giveUpLastWrites();
    rig.restart();

    assertThat(imaged().wasDamaged()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void itIsFoundWhateverTheWriteUnitHasBecome(int sectorsNow) {
    rig.disk.writeAtOnce(8);
    rig.restart();
    confirm(true);
    rig.group(1).append(2, bytes("last"));
    rig.sync();
    spoil("last");
    rig.disk.writeAtOnce(sectorsNow);

    rig.restart();

    assertThat(rig.group(1).wasDamaged()).isTrue();
    assertThat(imaged().wasDamaged()).isTrue();
  }

  @Test
  void anEmptyLastWriteHarmsNothing() {
    confirm(true);
    rig.disk.spoilLastWrite();

    rig.restart();

    assertThat(rig.metric("log_flaws_total")).isZero();
    assertThat(rig.log.hasImages()).isFalse();
  }

  @Test
  void aNewLogsFirstWriteMayRecoverAfterTheLogHasGoneOn() {
    rig.settle();
    rig.disk.spoilLastWrite();
    rig.restart();
    rig.group(1).checkpoint(1, bytes("state"), List.of());
    rig.sync();

    rig.disk.recoverSectors();
    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("[state]");
  }

  private void loseLastWrite(boolean isListed) {
    confirm(isListed);
    rig.group(1).append(2, bytes("last"));
    rig.sync();
    spoil("last");
    rig.restart();
  }

  private void confirm(boolean isListed) {
    var unused = isListed ? rig.inNewestFormat() : rig;
    rig.settle();
    rig.group(2).append(1, bytes("idle"));
    rig.group(1).append(1, bytes("confirmed"));
    rig.settle();
  }

  private void spoil(String text) {
    long position = rig.find(text);
    rig.disk.spoilSector(LogOffset.segment(position), LogOffset.offset(position));
  }

  private Ledger imaged() {
    Log image = rig.log.readImages(Build.named("")).get(0).log();
    return requireNonNull(image).ledger(Log.Namespace.GROUP, 1);
  }
}
