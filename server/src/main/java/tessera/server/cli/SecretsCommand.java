package tessera.server.cli;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Shows which secrets each server holds. A step of a rotation is safe only once every server has
 * completed the previous one.
 */
@Command(
    name = "secrets",
    description = "Shows which secrets each server holds; exits 0 if all hold the same.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class SecretsCommand implements Callable<Integer> {
  @Mixin RemoteOptions remote;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    ArrayNode servers = ServerPoll.get(remote, "/v1/secrets", "signs", "accepts");
    ObjectNode report = RemoteOptions.object().set("servers", servers);
    boolean agreed =
        servers.valueStream().noneMatch(server -> server.has("trouble"))
            && servers.valueStream().map(server -> server.path("accepts")).distinct().count() == 1;
    remote.show(report.put("agreed", agreed), SecretsCommand::print);
    return agreed ? 0 : 1;
  }

  private static void print(JsonNode report) {
    var table = new TextTable("SERVER", "SIGNS WITH", "ACCEPTS", "TROUBLE");
    report
        .path("servers")
        .forEach(row -> table.addFields(row, "name", "signs", "accepts", "trouble"));
    table.print();
    System.out.println(
        report.path("agreed").asBoolean()
            ? "Every server holds the same secrets."
            : "The servers differ, or some did not answer: do not take the next step yet.");
  }
}
