package tessera.server.cli;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.server.gateway.timing.EditTimes;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Shows where edits spend their time, and explains the slowest. */
@Command(
    name = "slow",
    description = "Shows where edits spend their time, and explains the slowest.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SlowCommand implements Callable<Integer> {
  @Option(
      names = "--minutes",
      paramLabel = "N",
      description = "How far to look back, from 1 to 30; default ${DEFAULT-VALUE}.")
  int minutes = EditTimes.USUAL_MINUTES;

  @Mixin RemoteOptions remote;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (minutes < 1 || minutes > EditTimes.MAX_MINUTES) {
      throw new StartupException("--minutes must be from 1 to " + EditTimes.MAX_MINUTES);
    }
    ArrayNode servers =
        ServerPoll.get(remote, "/v1/edit-times?minutes=" + minutes, "edits", "moves", "slowest");
    ObjectNode report = RemoteOptions.object().put("minutes", minutes).set("servers", servers);
    remote.show(report, unused -> System.out.print(SlowReport.of(servers)));
    return servers.valueStream().allMatch(server -> server.has("trouble")) ? 1 : 0;
  }
}
