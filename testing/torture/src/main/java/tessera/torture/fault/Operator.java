package tessera.torture.fault;

import java.io.IOException;
import java.util.List;
import tessera.torture.load.Http;
import tessera.torture.load.Target;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Command;
import tessera.torture.record.Entry.Rest;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;

/** Sends the operator's commands through any server, and records them. */
final class Operator {
  private final Http http;
  private final Target target;
  private final Health health;
  private final RandomChoices choices;
  private final Recorder recorder;

  Operator(Target target, Health health, RandomChoices choices, Recorder recorder) {
    http = new Http(target.urls(), recorder::now);
    this.target = target;
    this.health = health;
    this.choices = choices;
    this.recorder = recorder;
  }

  /** Drains, removes or undrains a server. */
  void order(String verb, Server server) throws IOException, InterruptedException {
    sendWithRetries(verb, server.name, 0, "POST", "/v1/servers/%s/%s".formatted(server.name, verb));
    if (verb.equals(Command.UNDRAIN)) {
      health.withdrawn.remove(server.name);
    } else {
      health.withdrawn.add(server.name);
    }
  }

  void resize(String board, int replicas) throws IOException, InterruptedException {
    sendWithRetries(
        Command.RESIZE, board, replicas, "POST", "/v1/boards/%s/resize".formatted(board));
    health.sizes.put(board, replicas);
  }

  void delete(String board) throws IOException, InterruptedException {
    sendWithRetries(Command.DELETE, board, 0, "DELETE", "/v1/boards/" + board + "?purge=true");
    health.sizes.remove(board);
  }

  /** Retries a command. Every command is idempotent, and one that fails now may soon succeed. */
  private void sendWithRetries(
      String verb, String subject, int replicas, String method, String path)
      throws IOException, InterruptedException {
    String body = replicas == 0 ? "" : sized(replicas);
    Health.require(
        health.await(
            () -> {
              var answer = send(choices.some(1).get(0), method, path, body);
              recorder.write(new Command(verb, subject, replicas, answer));
              boolean gone = verb.equals(Command.DELETE) && answer.http() == 404;
              return answer.is("ok") || gone
                  ? List.of()
                  : List.of("%s %s: %s".formatted(verb, subject, answer));
            }));
  }

  /** Waits until none of the servers shows even an old state of a deleted board. */
  void awaitErased(String board, List<Server> servers) throws IOException, InterruptedException {
    Health.require(
        health.await(
            () ->
                servers.stream()
                    .map(server -> get(server, "/v1/boards/" + board + "?atLeast=0"))
                    .filter(read -> read.http() != 404)
                    .map(read -> "a 404 for the deleted " + board + ": " + read)
                    .toList()));
  }

  /** Sends commands that a healthy fleet of this many servers must refuse. */
  void sendInvalidCommands(String board, int servers) {
    String resize = "/v1/boards/%s/resize".formatted(board);
    var roster = health.placement().roster(board);
    unsafe("POST", "/v1/servers/nobody/drain", "", 404);
    unsafe("POST", "/v1/servers/nobody/remove", "", 404);
    unsafe("POST", "/v1/boards/nothing/resize", sized(3), 404);
    unsafe("DELETE", "/v1/boards/" + Rest.DIRECTORY, "", 400, 404, 409);
    unsafe("POST", resize, sized(2), 400, 409);
    unsafe("POST", resize, sized(servers + 1), 400, 409);
    unsafe("POST", "/v1/vouch", wayOut(board, roster.subList(0, 1), true), 409);
    unsafe("POST", "/v1/accept-loss", wayOut(board, roster.subList(1, roster.size()), true), 409);
  }

  void unsafe(String method, String path, String body, Integer... expected) {
    var answer = send(choices.some(1).get(0), method, path, body);
    recorder.write(new Entry.Unsafe(method + " " + path + " " + body, List.of(expected), answer));
  }

  void askStatus(List<Server> dead, List<Server> restarted) {
    var answer = get(choices.anyBut(dead), "/v1/status");
    recorder.write(new Entry.Status(Faults.names(dead), Faults.names(restarted), answer));
  }

  /** Runs {@code vouch} for a disk, first as a dry run, and gives the board time to resume. */
  void vouch(String board, Server server, List<Server> dead)
      throws IOException, InterruptedException {
    var disks = List.of(server.name);
    var through = choices.anyBut(dead);
    // A server listens before it has read its log, and can't be vouched for until then.
    health.await(
        () -> {
          var status = get(through, "/v1/status");
          boolean heard =
              status.is("ok")
                  && Faults.names(dead).containsAll(Json.strings(status.answer().path("silent")));
          return heard ? List.of() : List.of(through.name + " to hear from " + server.name);
        });
    var trial = send(through, "POST", "/v1/vouch", wayOut(board, disks, false));
    choices.sleep(1_500, 2_000);
    var confirmed = send(through, "POST", "/v1/vouch", wayOut(board, disks, true));
    choices.sleep(5_000, 6_000);
    recorder.write(new Entry.Vouch(board, trial, confirmed, recorder.now()));
  }

  /** Gives a removed server time to erase its replicas, and records what it and another say. */
  void inspectRemoved(Server removed) throws IOException, InterruptedException {
    health.await(
        () -> {
          // One that is still reading its log refuses, which lists no replicas either.
          var held = get(removed, "/v1/replicas");
          return held.is("ok") && held.answer().path("replicas").isEmpty()
              ? List.of()
              : List.of(removed.name + " to erase " + held.answer());
        });
    choices.sleep(2_000, 3_000);
    recorder.write(
        new Entry.Removed(
            get(removed, "/readyz"),
            get(removed, "/v1/replicas"),
            get(choices.anyBut(List.of(removed)), "/v1/cluster")));
  }

  private static String sized(int replicas) {
    return Json.object().put("replicas", replicas).toString();
  }

  private static String wayOut(String board, List<String> servers, boolean confirm) {
    var body = Json.object().put("board", board).put("confirm", confirm);
    return body.set("servers", Json.array(servers)).toString();
  }

  private Exchange get(Server server, String path) {
    return send(server, "GET", path, "");
  }

  private Exchange send(Server server, String method, String path, String body) {
    return http.send(server.name, target.admin(), method, path, body).join();
  }
}
