package tessera.control.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.DirectoryMirror;

/** Tests what an adoption announces for a board that the adopting directory does not list. */
final class AdoptionEffectsTest {
  private static final ServerId EARLIER = new ServerId("s1");
  private static final ServerId LATER = new ServerId("s2");

  private final Directory adopter = new DirectoryMirror(1).directory();

  @Test
  void aReplicaFreezesIfAnotherAdopteeBringsALaterEra() {
    assertThat(effectsOf(holding(EARLIER, 0), holding(LATER, 1)))
        .containsExactly(new Report.Adoption.Effect(EARLIER, "north", "frozen"));
  }

  @Test
  void replicasOfOneEraGoOn() {
    assertThat(effectsOf(holding(EARLIER, 1), holding(LATER, 1))).isEmpty();
  }

  private Report.Holdings holding(ServerId server, int era) {
    var north = new Report.Holdings.Board(7, "north", era, era, true, era);
    return new Report.Holdings(server, adopter.clusterId(), adopter.format(), List.of(north));
  }

  private List<Report.Adoption.Effect> effectsOf(Report.Holdings... lanes) {
    return AdoptionEffects.of(List.of(lanes), adopter).stream()
        .flatMap(it -> it.describe(group -> false).stream())
        .toList();
  }
}
