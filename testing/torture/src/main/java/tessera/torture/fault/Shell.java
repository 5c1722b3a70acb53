package tessera.torture.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;

/** Runs a short command to its end. */
final class Shell {
  private Shell() {}

  /** Returns the command's output, or throws with its error output. */
  static String run(String input, List<String> command) throws IOException, InterruptedException {
    var process = new ProcessBuilder(command).start();
    try (var in = process.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    // These commands print too little to fill one pipe while the other is being read.
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "`%s` failed: %s".formatted(String.join(" ", command), (errors + output).strip()));
    }
    return output.strip();
  }

  static void run(String... command) throws IOException, InterruptedException {
    run("", List.of(command));
  }
}
