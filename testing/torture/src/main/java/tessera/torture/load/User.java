package tessera.torture.load;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tools.jackson.databind.node.ObjectNode;

/** One subject, connected to every server. It sends each request by either WebSocket or HTTP. */
final class User {
  private static final double HTTP_SHARE = 0.1;

  final String subject;
  final Supplier<String> token;
  private final Clients clients;
  private final Map<String, Socket> sockets = new LinkedHashMap<>();

  User(Clients clients, String subject, Supplier<String> token) {
    this.clients = clients;
    this.subject = subject;
    this.token = token;
    for (String server : clients.servers) {
      var socket = new Socket(clients, server, token, new Socket.Listener() {});
      sockets.put(server, socket);
      socket.start();
    }
  }

  /** Returns any server that is listening, even an unhealthy one. */
  Optional<String> anyServer() {
    var listening =
        sockets.keySet().stream().filter(server -> socketTo(server).isPresent()).toList();
    return listening.isEmpty() ? Optional.empty() : Optional.of(clients.any(listening));
  }

  void edit(String server, ObjectNode edit, Consumer<Exchange> reply) {
    chooseSocket(server)
        .ifPresentOrElse(
            socket -> socket.send("edit", edit, reply),
            () ->
                clients.request(server, token.get(), "POST", "/v1/edits", edit.toString(), reply));
  }

  void read(String server, String board, long atLeast, Consumer<Exchange> reply) {
    var fields = Json.object().put("board", board);
    if (atLeast != Json.ABSENT) {
      fields.put("atLeast", atLeast);
    }
    String path = "/v1/boards/" + board + (atLeast == Json.ABSENT ? "" : "?atLeast=" + atLeast);
    chooseSocket(server)
        .ifPresentOrElse(
            socket -> socket.send("read", fields, reply),
            () -> clients.request(server, token.get(), "GET", path, "", reply));
  }

  private Optional<Socket> chooseSocket(String server) {
    return clients.chance(HTTP_SHARE) && clients.hasRoom(server)
        ? Optional.empty()
        : socketTo(server);
  }

  private Optional<Socket> socketTo(String server) {
    return Optional.ofNullable(sockets.get(server)).filter(Socket::isOpen);
  }
}
