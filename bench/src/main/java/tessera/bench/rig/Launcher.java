package tessera.bench.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs {@code ./tessera}, as an operator would. */
public final class Launcher {
  private static final String PATH = System.getProperty("tessera.launcher", "./tessera");

  private Launcher() {}

  public static String adminToken(Path secretFile) throws IOException, InterruptedException {
    return output(command("token", "--secret-file=" + secretFile, "--subject=bench", "--admin"));
  }

  static ProcessBuilder command(String... args) {
    return new ProcessBuilder(Stream.concat(Stream.of(PATH), Stream.of(args)).toList());
  }

  static String output(ProcessBuilder command) throws IOException, InterruptedException {
    Process process = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IOException("`" + String.join(" ", command.command()) + "` failed");
    }
    return output;
  }
}
