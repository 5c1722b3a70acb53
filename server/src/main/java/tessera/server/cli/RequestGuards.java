package tessera.server.cli;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.api.KeptCopyName;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;

/**
 * Prepares each request of a command, so that no server of an earlier release misreads it, and no
 * late copy of it undoes a later change.
 */
final class RequestGuards {
  /** Asks the cluster, and gives the body of any final answer. */
  interface Asker {
    JsonNode get(String path) throws InterruptedException;
  }

  private static final String BOARD = "/v1/boards/([^/?]+)";

  /**
   * The requests whose parameters release 7e778559 ignores. A cluster lists these features only
   * once none of its servers can run that release.
   */
  private static final List<Need> NEEDS =
      List.of(
          new Need("GET " + BOARD + "\\?(.*&)?(seq|asOf|format)=.*", "past"),
          new Need("GET " + BOARD + "/history\\?(.*&)?(since|until|subject|item)=.*", "past"),
          new Need("GET /v1/boards\\?.+", "listing"),
          new Need("DELETE " + BOARD, "undelete"));

  /** The same for the fields of a body. Each came with the format that brought "ifSeq". */
  private static final List<String> NEW_FIELDS = List.of("ifSeq", "onlyIfSure");

  private static final Pattern OF_BOARD =
      Pattern.compile("(?:PATCH|PUT|POST|DELETE) " + BOARD + "(/labels|/retention|/undelete)?");

  private static final Pattern OF_FLEET =
      Pattern.compile(
          "POST /v1/(boards/[^/]+/resize|servers/[^/]+/(drain|undrain|remove)|replacement/\\w+)"
              + "|DELETE .*purge=true");

  private record Need(Pattern request, String feature) {
    Need(String request, String feature) {
      this(Pattern.compile(request), feature);
    }
  }

  private final Asker asker;
  private List<String> features = List.of();

  RequestGuards(Asker asker) {
    this.asker = asker;
  }

  /** Returns the path for all attempts at the request, or throws if it must not be sent. */
  String pathFor(String method, String path, JsonNode body) throws InterruptedException {
    String request = method + " " + path;
    Matcher board = OF_BOARD.matcher(request);
    if (board.matches() && KeptCopyName.matches(board.group(1))) {
      return path; // It has no settings, and every release purges it when it is deleted.
    }
    for (Need need : NEEDS) {
      if (need.request().matcher(request).matches()) {
        require(need.feature());
      }
    }
    if (NEW_FIELDS.stream().anyMatch(field -> isGiven(field, body))) {
      require("ifSeq");
    }
    if (board.matches() && (board.group(2) != null || method.equals("DELETE"))) {
      return withRevision(path, "/v1/boards/" + board.group(1) + "/revision");
    }
    return OF_FLEET.matcher(request).matches() ? withRevision(path, "/v1/revision") : path;
  }

  private static boolean isGiven(String field, JsonNode body) {
    // The names in a body of labels are the user's own, and their values are strings or null.
    JsonNode value = body.path(field);
    return value.isNumber() || (value.isBoolean() && value.asBoolean());
  }

  private void require(String feature) throws InterruptedException {
    if (!features.contains(feature)) {
      JsonNode cluster = asker.get("/v1/cluster");
      if (!cluster.has("servers")) {
        throw new StartupException(cluster.path("message").asString("the cluster is not known"));
      }
      features = cluster.path("features").valueStream().map(JsonNode::asString).toList();
    }
    if (!features.contains(feature)) {
      throw new StartupException(
          "a server of an earlier release would misread this request, so it needs `tessera upgrade"
              + " finalize`"
              + (feature.equals("undelete")
                  ? "; until then a board can only be erased for good, with `tessera board purge`"
                  : ""));
    }
  }

  /**
   * A cluster before format 14 has no revisions. If there is none for another reason, the request
   * gets one that is never valid, and its own answer says what is wrong.
   */
  private String withRevision(String path, String source) throws InterruptedException {
    JsonNode answer = asker.get(source);
    return List.of("no_such_route", "not_possible").contains(answer.path("reason").asString(""))
        ? path
        : path + (path.contains("?") ? "&" : "?") + "revision=" + answer.path("revision").asLong(0);
  }
}
