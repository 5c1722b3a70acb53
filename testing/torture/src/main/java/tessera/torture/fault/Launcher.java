package tessera.torture.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import tessera.torture.load.Target;

/** Runs the {@code ./tessera} script, which is used to start every server and make every token. */
public record Launcher(Path script, Path secretFile) {
  /** Makes the tokens that the load needs. */
  public Target.Tokens tokens() throws IOException, InterruptedException {
    var planners = new TreeMap<String, String>();
    for (String subject : List.of("ines", "omar")) {
      planners.put(subject, run("token", "--subject", subject, "--write=*"));
    }
    return new Target.Tokens(
        run("token", "--subject", "admin", "--admin"),
        planners,
        run("token", "--subject", "reader", "--read=*"));
  }

  String run(String... arguments) throws IOException, InterruptedException {
    return Shell.run("", command(arguments));
  }

  List<String> command(String... arguments) {
    var command = new ArrayList<>(List.of(script.toAbsolutePath().toString()));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--secret-file", secretFile.toAbsolutePath().toString()));
    return command;
  }
}
