package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.base.Address;
import tessera.server.auth.Secret;
import tessera.server.auth.Secrets;

final class SeedNoteTest {
  private static final List<Address> SEEDS = List.of(new Address("a", 1), new Address("b", 1));
  private static final Secret FIRST = new Secret("1".repeat(32).getBytes(UTF_8));
  private static final Secret SECOND = new Secret("2".repeat(32).getBytes(UTF_8));

  @Test
  void itHoldsOnlyForTheSameSeedsAndTheLatestSecret(@TempDir Path dir) {
    Path data = dir.resolve("data");
    var note = new SeedNote(data, SEEDS, dir, FIRST);
    note.onRotated(FIRST);
    assertThat(note.find(Secrets.of(FIRST))).isEmpty();

    note.write();
    note.onRotated(SECOND);

    assertThat(note.find(Secrets.of(FIRST, SECOND))).contains(data + ".seed");
    assertThat(note.find(Secrets.of(FIRST))).isEmpty();
    assertThat(new SeedNote(data, SEEDS.subList(0, 1), dir, SECOND).find(Secrets.of(SECOND)))
        .isEmpty();
  }

  @Test
  void itGoesToTheHomeIfItHasNoPlaceBesideTheFolder(@TempDir Path home) {
    Path data = home.resolve("missing/data");
    new SeedNote(data, SEEDS, home, FIRST).write();

    assertThat(new SeedNote(data, SEEDS, home, FIRST).find(Secrets.of(FIRST)).orElseThrow())
        .startsWith(home.resolve(".local/state/tessera").toString());
  }
}
