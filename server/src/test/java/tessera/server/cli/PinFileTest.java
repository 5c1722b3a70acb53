package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.io.FileSync;

class PinFileTest {
  private static final long ID = 0x1234_5678_0000_0001L;

  @TempDir Path dir;
  private Path data;

  @BeforeEach
  void makeDataFolder() throws IOException {
    data = Files.createDirectory(dir.resolve("data"));
  }

  @Test
  void aMissingFilePinsNothingUntilAnIdIsStored() {
    assertThat(open("new/pin").read(0)).isZero();

    open("new/pin").store(ID, Assertions::fail);

    assertThat(open("new/pin").read(0)).isEqualTo(ID);
    assertThat(open("new/pin").read(ID + 1)).isEqualTo(ID);
    assertThatThrownBy(() -> open("new/pin").read(ID << 1)).hasMessageContaining("--cluster names");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0", "a secret that was named by mistake"})
  void aFileWithoutAnIdIsRefusedAndLeftAlone(String text) throws IOException {
    Files.writeString(dir.resolve("pin"), text);

    assertThatThrownBy(() -> open("pin").read(0)).hasMessageContaining("holds no cluster's id");
    assertThat(dir.resolve("pin")).hasContent(text);
  }

  @Test
  void aFileInTheDataFolderIsRefusedEvenBehindALink() throws IOException {
    Files.createSymbolicLink(dir.resolve("link"), data);

    assertThatThrownBy(() -> open("link/pin")).hasMessageContaining("lost with the data folder");
  }

  @Test
  void aLinkToAVolumeThatIsNotMountedIsNotTakenForAMissingFile() throws IOException {
    Files.createSymbolicLink(dir.resolve("pin"), dir.resolve("unmounted/pin"));

    assertThatThrownBy(() -> open("pin")).hasMessageContaining("cannot use --pin-file");
  }

  private PinFile open(String name) {
    return PinFile.outside(
        data, dir.resolve(name), new FileSync(FileChannel::force, Assertions::fail));
  }
}
