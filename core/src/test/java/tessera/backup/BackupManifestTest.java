package tessera.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.BoardSpec;
import tessera.api.DedupWatermarks;
import tessera.api.KeptCopyName;
import tessera.api.RecoveredName;
import tessera.base.ServerId;

final class BackupManifestTest {
  private static final String COPY = KeptCopyName.of(new ServerId("s1"), "first", "north");
  private static final String RESTORED = RecoveredName.restored(COPY);

  @Test
  void aKeptCopyTakesNoNameThatABoardHasOrHad() {
    assertThat(namesOf(List.of(), COPY)).containsExactly(RESTORED);
    assertThat(namesOf(List.of(), COPY, RESTORED))
        .doesNotHaveDuplicates()
        .endsWith(RESTORED)
        .noneMatch(KeptCopyName::matches);
    assertThat(namesOf(List.of(RESTORED), COPY)).doesNotContain(COPY, RESTORED);
  }

  @Test
  void aFileThatHasANameTwiceGivesTwoBoards() {
    assertThat(namesOf(List.of(), RESTORED, RESTORED)).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aKeptCopyIsFoundUnderTheNameThatItHadInItsCluster() {
    var spec = new BoardSpec(COPY, "json", 3, "", List.of(), "");
    var judged = new DedupWatermarks(0, List.of(), List.of());
    var manifest =
        new BackupManifest(List.of(new BackupManifest.Entry(spec, 1, judged, List.of())));
    var archive = new BackupArchive(manifest, record -> new byte[0], List.of());

    assertThat(archive.without(Set.of(COPY)).manifest().boards()).isEmpty();
    assertThatThrownBy(() -> archive.stateOf(COPY)).hasMessageContaining("needs the app");
  }

  private static List<String> namesOf(List<String> retired, String... boards) {
    var judged = new DedupWatermarks(0, List.of(), List.of());
    List<BackupManifest.Entry> entries =
        Stream.of(boards)
            .map(name -> new BoardSpec(name, "json", 3, "", List.of(), ""))
            .map(spec -> new BackupManifest.Entry(spec, 1, judged, List.of(0)))
            .toList();
    byte[] file = new BackupManifest(entries, 1, retired).toBytes();
    return BackupManifest.fromBytes(file).boards().stream().map(it -> it.spec().name()).toList();
  }
}
