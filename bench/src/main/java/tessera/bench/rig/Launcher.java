package tessera.bench.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs some checkout's {@code ./tessera}, as an operator would. */
public record Launcher(Path script) {
  public static final Launcher OWN =
      new Launcher(Path.of(System.getProperty("tessera.launcher", "./tessera")));

  public String adminToken(Path secretFile) throws IOException, InterruptedException {
    return adminToken(secretFile, "bench");
  }

  String adminToken(Path secretFile, String subject) throws IOException, InterruptedException {
    return output(
        command("token", "--secret-file=" + secretFile, "--subject=" + subject, "--admin"));
  }

  public ProcessBuilder command(String... args) {
    var words = new ArrayList<>(List.of(args));
    words.add(0, script.toAbsolutePath().toString());
    return new ProcessBuilder(words);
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
