package tessera.sim.scale;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.sim.world.EventQueue.MILLIS;

import java.net.URI;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.ServerId;
import tessera.sim.check.HonestErrors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Translates between the public API's JSON and the core's types. It covers only the fields on which
 * the client's behaviour and the checks depend, so states and operations are left out.
 */
final class ApiJson {
  private static final JsonMapper JSON = new JsonMapper();

  private ApiJson() {}

  /** Returns a server's URL, whose host is the server's name. */
  static URI urlOf(ServerId server) {
    return URI.create("http://" + server.name());
  }

  static JsonNode parse(String json) {
    return JSON.readTree(json);
  }

  static Request toEdit(JsonNode message) {
    return new Request.Edit(
        "planner",
        message.get("client").asString(),
        message.get("n").asLong(),
        message.get("at").asLong(),
        message.get("settled").asLong(),
        message.get("boards").properties().stream()
            .map(part -> new Request.Part(part.getKey(), JSON.writeValueAsBytes(part.getValue())))
            .sorted(Comparator.comparing(Request.Part::board))
            .toList(),
        message.path("follows").asLong(0),
        /* isStampedHere= */ false);
  }

  static Request toRead(JsonNode message) {
    return new Request.Read(message.get("board").asString(), OptionalLong.empty());
  }

  static Request toCreateBoard(String board, JsonNode spec) {
    return new Request.CreateBoard(
        board,
        spec.get("app").asString(),
        spec.get("replicas").asInt(),
        spec.get("affinity").asString(),
        List.of(),
        spec.get("init").toString().getBytes(UTF_8));
  }

  static String ofPong(long ref, long nanos) {
    return answer(ref)
        .put("time", HonestErrors.EPOCH_MILLIS + nanos / MILLIS)
        .put("follows", true)
        .toString();
  }

  static String ofServers(long ref, List<Service.ServerInfo> servers) {
    ObjectNode json = answer(ref);
    ArrayNode list = json.putArray("servers");
    for (Service.ServerInfo server : servers) {
      list.addObject().put("name", server.id().name()).put("url", urlOf(server.id()).toString());
    }
    return json.toString();
  }

  static String ofRosters(long ref, Iterator<Map<String, List<ServerId>>> slices) {
    ObjectNode json = answer(ref);
    ObjectNode boards = json.putObject("boards");
    slices.forEachRemaining(
        slice -> slice.forEach((board, roster) -> addNames(boards.putArray(board), roster)));
    return json.toString();
  }

  static String of(long ref, Reply reply) {
    ObjectNode json = answer(ref);
    if (reply.sooner() != null) {
      json.put("try", reply.sooner().name());
    }
    if (reply.pace() != Reply.Pace.NORMAL) {
      json.put(reply.pace() == Reply.Pace.SLOW ? "slow" : "busy", true);
    }
    Answer answer = reply.answer();
    if (answer instanceof Answer.Confirmed confirmed) {
      ObjectNode seqs = json.put("status", "confirmed").putObject("seqs");
      confirmed.seqs().forEach(seqs::put);
    } else if (answer instanceof Answer.Rejected rejected) {
      json.put("status", "rejected").put("reason", rejected.reason());
      json.put("board", rejected.board()).put("message", rejected.message());
    } else if (answer instanceof Answer.Refused refused) {
      json.put("status", "refused").put("reason", nameOf(refused.reason()));
      json.put("retryAfterMs", refused.retryAfterMillis());
    } else if (answer instanceof Answer.Unknown) {
      json.put("status", "unknown");
    } else if (answer instanceof Answer.Invalid invalid) {
      json.put("status", "invalid").put("reason", nameOf(invalid.reason()));
      json.put("message", invalid.message());
    } else if (answer instanceof Answer.Found found) {
      json.put("board", found.snapshot().board()).put("seq", found.snapshot().seq());
    }
    return json.toString();
  }

  static String of(Event event) {
    ObjectNode json = JSON.createObjectNode();
    json.put("type", event.getClass().getSimpleName().toLowerCase(Locale.ROOT));
    json.put("board", event.board());
    if (event instanceof Event.Edit edit) {
      json.put("seq", edit.seq()).put("client", edit.client()).put("n", edit.n());
    } else if (event instanceof Event.Snapshot snapshot) {
      json.put("seq", snapshot.seq());
    }
    return json.toString();
  }

  private static ObjectNode answer(long ref) {
    return JSON.createObjectNode().put("type", "answer").put("ref", ref);
  }

  private static void addNames(ArrayNode list, List<ServerId> servers) {
    servers.forEach(server -> list.add(server.name()));
  }

  private static String nameOf(Enum<?> reason) {
    return reason.name().toLowerCase(Locale.ROOT);
  }
}
