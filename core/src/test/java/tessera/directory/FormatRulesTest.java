package tessera.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.app.Rejection;
import tessera.base.Address;
import tessera.base.Build;
import tessera.base.Member;
import tessera.base.ServerId;

final class FormatRulesTest {
  private final ModelFleet fleet = new ModelFleet(1);

  @Test
  void aSeedThatHasNeverRegisteredCountsAsOld() {
    register(0, 12);
    register(1, 12);

    assertThat(finalize12().orElseThrow().message()).contains("[s2]");
  }

  @Test
  void anOldBuildAndAFinalizationExcludeEachOtherInEitherOrder() {
    List.of(0, 1, 2).forEach(server -> register(server, 12));
    register(1, 11);
    assertThat(finalize12().orElseThrow().message()).contains("[s1]");
    assertThat(fleet.directory.format()).isEqualTo(11);

    register(1, 12);
    assertThat(finalize12()).isEmpty();
    assertThat(register(1, 11)).isPresent();
    assertThat(register(3, 11)).isPresent();
    assertThat(register(3, 13)).isEmpty();
    assertThat(Directory.fromJson(fleet.directory.toJson()).format()).isEqualTo(12);
  }

  @Test
  void theFormatNeverFalls() {
    assertThat(fleet.apply(new DirectoryChange.RecordFormat(13))).isEmpty();

    assertThat(fleet.apply(new DirectoryChange.RecordFormat(12))).isPresent();
    assertThat(finalize12()).isPresent();
    assertThat(fleet.directory.format()).isEqualTo(13);
  }

  private Optional<Rejection> finalize12() {
    return fleet.apply(new DirectoryChange.Finalize(12));
  }

  private Optional<Rejection> register(int server, int format) {
    ServerId id = ModelFleet.name(server);
    var entry =
        new ServerEntry(
            new Member(id, 1), new Address(id.name(), 1), "", List.of(), new Build("", format));
    return fleet.apply(
        new DirectoryChange.Register(entry, fleet.directory.position(id) == null ? 0 : 1));
  }
}
