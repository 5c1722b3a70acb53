package tessera.server.cli;

import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "search",
    description = "Finds a vessel's calls on all boards that the token may read.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SearchCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "VESSEL",
      arity = "0..1",
      description = "The first three or more characters of its name, in any case.")
  @Nullable String vessel;

  @Option(names = "--vessel", paramLabel = "VESSEL", hidden = true)
  @Nullable String namedVessel;

  @Option(
      names = "--field",
      paramLabel = "NAME=VALUE",
      description = "One of the call's own fields.")
  @Nullable String field;

  @Option(names = "--match", paramLabel = "GLOB", description = "Only these boards; * is anything.")
  @Nullable String match;

  @Mixin RemoteOptions remote;

  @Override
  public Integer call() throws InterruptedException {
    var query =
        new UrlQuery()
            .with("vessel", vessel != null ? vessel : namedVessel)
            .with("field", field == null ? null : field.replaceFirst("=", ":"))
            .with("match", match);
    remote.show(remote.get("/v1/search" + query), SearchCommand::print);
    return 0;
  }

  private static void print(JsonNode answer) {
    var table = new TextTable("BOARD", "CALL", "VESSEL", "BERTH", "START", "END");
    for (JsonNode found : answer.path("matches")) {
      JsonNode call = found.path("call");
      table.add(
          found.path("board"),
          call.path("id"),
          call.path("vessel"),
          call.path("berth"),
          timeOf(call.path("start")),
          timeOf(call.path("end")));
    }
    table.print();
    if (answer.path("truncated").asBoolean()) {
      System.out.println("There are more matches; narrow the search.");
    }
    if (!answer.path("settled").asBoolean()) {
      System.out.println("The matches kept changing, so a ship may be missing or shown twice.");
    }
    if (!answer.path("unavailable").isEmpty()) {
      System.out.println("Not searched: " + TextTable.text(answer.path("unavailable")));
    }
  }

  private static Object timeOf(JsonNode seconds) {
    boolean isTime =
        seconds.isIntegralNumber()
            && seconds.canConvertToLong()
            && seconds.asLong() >= 0
            && seconds.asLong() < Instant.MAX.getEpochSecond();
    return isTime ? Instant.ofEpochSecond(seconds.asLong()) : seconds;
  }
}
