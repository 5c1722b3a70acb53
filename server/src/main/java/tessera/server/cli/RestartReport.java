package tessera.server.cli;

import java.util.List;
import java.util.stream.Stream;
import tessera.directory.RestartBatches;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The output of the commands that prepare a rolling restart. */
final class RestartReport {
  private RestartReport() {}

  static JsonNode plan(JsonNode status, JsonNode listing) {
    List<String> servers =
        status
            .path("servers")
            .valueStream()
            // Whoever followed the plan would wait for ever for a dead server that has been
            // replaced.
            .filter(
                it ->
                    !it.path("health").asString("").equals("down")
                        || it.path("replicas").asInt(0) > 0)
            .map(it -> it.path("name").asString())
            .toList();
    Stream<List<String>> boards =
        listing
            .path("boards")
            .valueStream()
            .map(it -> namesIn(it.path("roster"), it.path("target")));
    var batches =
        RestartBatches.of(
            servers, Stream.concat(Stream.of(namesIn(status.path("directory"))), boards));
    return RemoteOptions.object().set("batches", JsonMapper.shared().valueToTree(batches));
  }

  static void printPlan(JsonNode plan) {
    plan.path("batches").forEach(batch -> System.out.println(String.join(" ", namesIn(batch))));
  }

  static void printStopCheck(JsonNode check) {
    if (check.path("okToStop").asBoolean()) {
      System.out.println("Every board keeps a working majority without them.");
      if (!check.path("survivors").path("keepsUp").asBoolean(true)) {
        System.out.printf(
            "But the others would be about %d%% busy, so edits may wait until they are back.%n",
            check.path("survivors").path("busyPercent").asInt());
      }
      return;
    }
    var table = new TextTable("BOARD", "ROSTER", "ALREADY ABSENT");
    check.path("boards").forEach(it -> table.addFields(it, "board", "roster", "absent"));
    table.print();
    System.out.printf(
        "%d boards would have no majority with their whole history. Stop fewer servers, or wait"
            + " for the absent ones.%n",
        check.path("blocking").asInt());
  }

  private static List<String> namesIn(JsonNode... lists) {
    return Stream.of(lists).flatMap(JsonNode::valueStream).map(JsonNode::asString).toList();
  }
}
