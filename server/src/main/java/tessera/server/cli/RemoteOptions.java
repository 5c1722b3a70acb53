package tessera.server.cli;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.server.auth.Tokens;
import tessera.server.backup.ApiUrls;
import tessera.server.gateway.json.NameSyntax;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The options by which a command reaches a cluster, with helpers that send requests and print
 * answers.
 */
final class RemoteOptions {
  /** How long a transient refusal is retried, such as during the directory's failover. */
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private static final long POLL_MILLIS = 500;

  @Option(
      names = "--url",
      defaultValue = "${env:TESSERA_URL}",
      description = "Any server, as http://HOST:PORT; or set TESSERA_URL.")
  @Nullable URI url;

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description = "The cluster's secret; or set TESSERA_SECRET_FILE.")
  @Nullable Path secretFile;

  @Option(
      names = "--token",
      description = "A token with the right, in place of the secret; or set TESSERA_TOKEN.")
  @Nullable String token;

  @Mixin CaFile authorities = new CaFile();

  @Option(names = "--json", description = "Prints the server's JSON, for scripts.")
  boolean json;

  private RescueRecords.@Nullable Kept rescueRecord;
  private final RequestGuards guards =
      new RequestGuards(
          path ->
              new AdminClient(url(), token(), PATIENCE, obstacle -> {})
                  .allowingAllFinal()
                  .send("GET", path, "")
                  .body());

  static ObjectNode object() {
    return JsonMapper.shared().createObjectNode();
  }

  /** A board's id or a server's name, checked before it becomes part of a path. */
  static String name(String name) {
    if (!NameSyntax.isValid(name) && !name.equals(".directory")) {
      throw new StartupException("'" + name + "' is not a name; names match " + NameSyntax.PATTERN);
    }
    return name;
  }

  URI url() {
    if (url == null) {
      throw new StartupException("name a server with --url, such as http://127.0.0.1:7400");
    }
    authorities.trust();
    return ApiUrls.checked(url);
  }

  /** Takes the answer of {@code /v1/cluster}. */
  ServerUrls urlsIn(JsonNode cluster) {
    return new ServerUrls(url(), cluster);
  }

  String token() {
    return tokenWith(System.getenv());
  }

  /**
   * A flag beats the variables, and otherwise a token beats the secret, so that a narrow token
   * never acts with the secret's rights.
   */
  String tokenWith(Map<String, String> environment) {
    String secretVariable = environment.getOrDefault("TESSERA_SECRET_FILE", "");
    String tokenVariable = environment.getOrDefault("TESSERA_TOKEN", "");
    if (token != null) {
      return checked(token);
    } else if (secretFile == null && !tokenVariable.isBlank()) {
      return checked(tokenVariable);
    } else if (secretFile != null || !secretVariable.isBlank()) {
      Path file = secretFile != null ? secretFile : Path.of(secretVariable);
      return TokenCommand.operatorToken(SecretFile.read(file), Duration.ofDays(1));
    }
    throw new StartupException("give --secret-file, or a --token");
  }

  /** The JDK's own complaint about a header would quote the token. */
  private static String checked(String token) {
    if (!token.strip().matches("\\p{Graph}+")) {
      throw new StartupException("the token is empty, or has a character that no token has");
    }
    return token.strip();
  }

  JsonNode get(String path) throws InterruptedException {
    return send("GET", path, object());
  }

  JsonNode send(String method, String path, JsonNode body) throws InterruptedException {
    return send(method, path, body, Duration.ZERO);
  }

  /** Sends a request that the server may take that long to answer. */
  JsonNode send(String method, String path, JsonNode body, Duration timeout)
      throws InterruptedException {
    return new AdminClient(url(), token(), PATIENCE, obstacle -> {})
        .recordedAs(rescueRecord)
        .send(method, guards.pathFor(method, path, body), body.toString(), timeout)
        .body();
  }

  /** Also returns the body of an error with this status, instead of throwing. */
  JsonNode sendAllowing(int status, String method, String path, JsonNode body)
      throws InterruptedException {
    return new AdminClient(url(), token(), PATIENCE, obstacle -> {})
        .allowing(status)
        .send(method, guards.pathFor(method, path, body), body.toString())
        .body();
  }

  /** Adds to the {@link RescueRecords}. Call it just before the request that it describes. */
  void recordRescue(String action, @Nullable String target, String details)
      throws InterruptedException {
    String cluster;
    try {
      cluster = get("/v1/cluster").path("id").asString();
    } catch (StartupException e) {
      cluster = ""; // The request itself may yet succeed, or reports what is wrong.
    }
    rescueRecord =
        new RescueRecords(cluster, System.getenv())
            .add(Tokens.subjectClaimedBy(token()), action, target == null ? "" : target, details);
  }

  /** Sends a command that takes no arguments, and prints the server's message. */
  void order(String path) throws InterruptedException {
    JsonNode answer = send("POST", path, object());
    say(answer, answer.path("message").asString() + ".");
  }

  void show(JsonNode answer, Consumer<JsonNode> forPeople) {
    if (json) {
      System.out.println(answer);
    } else {
      forPeople.accept(answer);
    }
  }

  void say(JsonNode answer, String line) {
    show(answer, unused -> System.out.println(line));
  }

  /** Polls until no work remains, and prints the remaining work whenever it changes. */
  void follow(String path, Function<JsonNode, Optional<String>> left) throws InterruptedException {
    Optional<String> told = Optional.empty();
    for (var now = left.apply(get(path)); now.isPresent(); now = left.apply(get(path))) {
      if (!now.equals(told) && !json) {
        System.out.println(now.get());
      }
      told = now;
      Thread.sleep(POLL_MILLIS);
    }
  }
}
