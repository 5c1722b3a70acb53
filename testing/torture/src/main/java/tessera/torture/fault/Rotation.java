package tessera.torture.fault;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import tessera.torture.fault.Nemesis.Script;
import tessera.torture.load.Http;
import tessera.torture.load.Target;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Fault;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;
import tools.jackson.databind.JsonNode;

/**
 * Rotates the secret by the three steps of {@code SECURITY.md}. The servers share the secret's
 * files, and each notices a change independently.
 */
final class Rotation {
  private final Cluster cluster;
  private final Target target;
  private final Faults faults;
  private final Health health;
  private final RandomChoices choices;
  private final Recorder recorder;
  private final Http http;

  Rotation(
      Cluster cluster,
      Target target,
      Faults faults,
      Health health,
      RandomChoices choices,
      Recorder recorder) {
    this.cluster = cluster;
    this.target = target;
    this.faults = faults;
    this.health = health;
    this.choices = choices;
    this.recorder = recorder;
    http = new Http(target.urls(), recorder::now);
  }

  /** Rotates the secret with no other fault, so no edit may fail. */
  void withoutFaults() throws IOException, InterruptedException {
    health.requireCalm(choices);
    during(() -> {});
  }

  /** Injects a fault just as one of the steps is taken. */
  void during(Script fault) throws IOException, InterruptedException {
    health.requireWhole();
    Path secret = cluster.launcher.secretFile();
    Path next = Path.of(secret + ".next");
    Path previous = Path.of(secret + ".previous");
    String oldToken = target.admin();
    var scripts = choices.shuffled(List.<Script>of(fault, () -> {}, () -> {}));
    var rotation = faults.note(Fault.ROTATION, List.of());

    place(Cluster.newSecret(), next);
    scripts.get(0).play();
    awaitAll("accept two secrets", held -> held.path("accepts").size() == 2);
    String oldSigner = Json.text(secretsOf(cluster.servers.get(0)), "signs");
    target.renew(new Launcher(cluster.launcher.script(), next).tokens());

    place(Files.readString(secret), previous);
    Files.move(next, secret, ATOMIC_MOVE);
    scripts.get(1).play();
    awaitAll("sign with the new secret", held -> !Json.text(held, "signs").equals(oldSigner));

    // Every socket must have renewed its token.
    choices.sleep(2_500, 3_000);
    Files.delete(previous);
    scripts.get(2).play();
    awaitAll("accept one secret", held -> held.path("accepts").size() == 1);
    for (var server : cluster.servers) {
      var answer = http.get(server.name, oldToken, "/v1/cluster").join();
      recorder.write(new Entry.Probe("a token of the retired secret", 401, answer));
      // A disk that has missed all three steps needs an operator.
      server.discardBackup();
    }
    rotation.end();
  }

  private static void place(String secret, Path file) throws IOException {
    Files.move(Files.writeString(Path.of(file + ".partial"), secret), file, ATOMIC_MOVE);
  }

  private void awaitAll(String what, Predicate<JsonNode> done)
      throws IOException, InterruptedException {
    Predicate<JsonNode> told = held -> held.has("signs");
    Health.require(
        health.await(
            () ->
                cluster.servers.stream()
                    .filter(server -> !told.and(done).test(secretsOf(server)))
                    .map(server -> server.name + " to " + what)
                    .toList()));
  }

  private JsonNode secretsOf(Server server) {
    return http.get(server.name, target.admin(), "/v1/secrets").join().answer();
  }
}
