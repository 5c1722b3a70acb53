package tessera.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Tests the log's files in a process of their own, whose descriptors have all been taken. */
@Timeout(120)
@EnabledOnOs(OS.LINUX)
public final class DescriptorShortageTest {
  @Test
  void aSegmentIsCreatedOnceThereIsADescriptor(@TempDir Path folder) throws Exception {
    Process child =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 256 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                DescriptorShortageTest.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);

    assertThat(child.waitFor()).as(output).isZero();
    assertThat(folder.resolve("000000000001.log")).exists();
  }

  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    try (SegmentFiles files = SegmentFiles.open(folder)) {
      files.create(
          0, 4096, new byte[0], false); // This also loads the classes, which takes descriptors.
      var creation = new FutureTask<>(() -> files.create(1, 4096, new byte[0], false));
      var creator = new Thread(creation);
      var flood = new ArrayList<FileChannel>();
      try {
        while (flood.size() < 1_000) {
          flood.add(FileChannel.open(folder));
        }
      } catch (IOException full) {
        creator.start();
      }
      while (creator.isAlive() && creator.getState() != Thread.State.TIMED_WAITING) {
        Thread.onSpinWait();
      }
      for (FileChannel channel : flood) {
        channel.close();
      }
      creation.get();
    }
  }
}
