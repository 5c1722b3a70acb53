package tessera.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Machines that share their names, and keep their folders under one path. */
final class FolderPlaceTest {
  @TempDir Path root;

  @Test
  void aCopyOfTheFilesHasAnotherPlace() throws IOException {
    FolderPlace original = place();
    Files.move(root.resolve("data"), root.resolve("original"));

    assertThat(place().byName()).isEqualTo(original.byName());
    assertThat(place().exact()).isNotEqualTo(original.exact());
  }

  @Test
  void soHasACloneOfTheWholeMachine() throws IOException {
    addInterface("eth0", "52:54:00:00:00:01", "0", true);
    FolderPlace original = place();
    addInterface("eth0", "52:54:00:00:00:02", "0", true);

    assertThat(place().byName()).isEqualTo(original.byName());
    assertThat(place().exact()).isNotEqualTo(original.exact());
  }

  @Test
  void interfacesThatComeAndGoDoNotChangeThePlace() throws IOException {
    addInterface("eth0", "52:54:00:00:00:01", "0", true);
    FolderPlace before = place();
    addInterface("bridge", "52:54:00:00:00:02", "0", false);
    addInterface("end0", "52:54:00:00:00:03", "1", true);
    addInterface("eth1", "52:54:00:00:00:04", "0", true);

    assertThat(place()).isEqualTo(before);
  }

  private FolderPlace place() throws IOException {
    return FolderPlace.of(Files.createDirectories(root.resolve("data")), Path.of("mark"), root);
  }

  private void addInterface(String name, String address, String origin, boolean isDevice)
      throws IOException {
    Path card = Files.createDirectories(root.resolve("sys/class/net").resolve(name));
    Files.writeString(card.resolve("address"), address + "\n");
    Files.writeString(card.resolve("addr_assign_type"), origin + "\n");
    if (isDevice) {
      Files.createDirectories(card.resolve("device"));
    }
  }
}
