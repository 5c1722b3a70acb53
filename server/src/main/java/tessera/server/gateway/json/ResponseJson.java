package tessera.server.gateway.json;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import tessera.api.Answer;
import tessera.api.BoardFacts;
import tessera.api.CatalogAnswer;
import tessera.api.Event;
import tessera.api.FleetJson;
import tessera.api.Reply;
import tessera.api.Report;
import tessera.api.Service;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.guard.GuardedApp;
import tessera.server.gateway.json.JsonWriter.Name;

/**
 * Writes answers and events in the JSON form that clients see. Each method writes fields into an
 * open object.
 */
public final class ResponseJson {
  /**
   * The approximate size of a message, as JSON or as objects, excluding its state or operations.
   */
  public static final int ENVELOPE_BYTES = 256;

  private static final byte[] CONFIRMED = JsonWriter.constantField("status", "confirmed");
  private static final byte[] EDIT = JsonWriter.constantField("type", "edit");
  private static final Name SEQS = new Name("seqs");
  private static final Name BOARD = new Name("board");
  private static final Name SEQ = new Name("seq");
  private static final Name HASH = new Name("hash");
  private static final Name VIEW = new Name("view");
  private static final Name TIME = new Name("time");
  private static final Name CLIENT = new Name("client");
  private static final Name N = new Name("n");
  private static final Name SUBJECT = new Name("subject");
  private static final Name OPS = new Name("ops");
  private static final Name WITH = new Name("with");

  private ResponseJson() {}

  public static HttpResponseStatus status(Answer given) {
    Answer answer = given.forClients();
    if (answer instanceof Answer.Invalid invalid) {
      return switch (invalid.reason()) {
        case MALFORMED,
            EXPIRED,
            SETTLED,
            REUSED,
            NOT_A_REPLICA,
            READ_ONLY,
            BAD_CURSOR,
            UNKNOWN_FIELD ->
            HttpResponseStatus.BAD_REQUEST;
        case UNAUTHORIZED, REVOKED -> HttpResponseStatus.UNAUTHORIZED;
        case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
        case NO_SUCH_BOARD, NO_SUCH_SERVER -> HttpResponseStatus.NOT_FOUND;
        case CONFLICT, NOT_POSSIBLE, OVER_QUOTA -> HttpResponseStatus.CONFLICT;
        case APP_FAILED -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
        case GONE -> HttpResponseStatus.GONE;
        case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      };
    } else if (answer instanceof Answer.Rejected) {
      return HttpResponseStatus.CONFLICT;
    } else if (answer instanceof Answer.Refused) {
      return HttpResponseStatus.SERVICE_UNAVAILABLE;
    } else if (answer instanceof Answer.Unknown) {
      return HttpResponseStatus.GATEWAY_TIMEOUT;
    } else if (answer instanceof Answer.Created created && created.fresh()) {
      return HttpResponseStatus.CREATED;
    }
    return HttpResponseStatus.OK;
  }

  public static void reply(JsonWriter json, Reply reply) {
    Answer answer = reply.answer().forClients();
    if (answer instanceof Answer.Confirmed confirmed) {
      json.raw(CONFIRMED).name(SEQS).numbers(confirmed.seqs());
      if (confirmed.appliedAs() != null) {
        json.name("appliedAs").beginObject();
        json.field("client", confirmed.appliedAs().client()).field("n", confirmed.appliedAs().n());
        json.endObject();
      }
    } else if (answer instanceof Answer.Rejected rejected) {
      error(json, "rejected", rejected.reason(), rejected.message());
      if (rejected.isWorthRetrying()) {
        json.field("retryAfterMs", retryAfterMillis(rejected));
      } else {
        json.field("board", rejected.board()).field("seq", rejected.seq());
      }
    } else if (answer instanceof Answer.Refused refused) {
      error(json, "refused", lowerCase(refused.reason()), refused.message());
      json.field("retryAfterMs", refused.retryAfterMillis());
    } else if (answer instanceof Answer.Unknown unknown) {
      error(json, "unknown", "no_outcome", unknown.message());
    } else if (answer instanceof Answer.Invalid invalid) {
      error(json, "invalid", lowerCase(invalid.reason()), invalid.message());
      if (invalid.isBeforeLoss()) {
        json.field("beforeLoss", true);
      }
      if (invalid.isAboutDeletedBoard()) {
        json.field("deleted", true);
      }
      String era = invalid.presentEra();
      if (era != null) {
        json.field("era", era);
      }
    } else {
      success(json.field("status", "ok"), answer);
    }
    if (reply.sooner() != null) {
      json.field("try", reply.sooner().toString());
    }
    if (reply.pace() != Reply.Pace.NORMAL) {
      json.field(reply.pace() == Reply.Pace.SLOW ? "slow" : "busy", true);
    }
  }

  /**
   * A hold lasts a few milliseconds, whereas the cause of an abort lasts about as long as a
   * failover.
   */
  private static int retryAfterMillis(Answer.Rejected rejected) {
    return rejected.reason().equals(Answer.Rejected.ABORTED) ? 100 : 5;
  }

  private static void success(JsonWriter json, Answer answer) {
    if (answer instanceof Answer.Found found) {
      read(json, found.snapshot());
    } else if (answer instanceof Answer.Cut cut) {
      json.name("boards").beginObject();
      for (Event.Snapshot snapshot : cut.boards()) {
        read(json.name(snapshot.board()).beginObject(), snapshot);
        json.endObject();
      }
      json.endObject();
    } else if (answer instanceof Answer.Edits edits) {
      json.name("events").beginArray();
      for (Event.Edit edit : edits.events()) {
        event(json.beginObject(), edit);
        json.endObject();
      }
      json.endArray();
      if (edits.next() != Answer.Edits.END) {
        json.field("next", edits.next());
      }
    } else if (answer instanceof Answer.Past past) {
      json.field("board", past.board()).field("app", GuardedApp.withoutVersion(past.app()));
      json.field("seq", past.seq()).field("hash", past.hash()).field("time", past.timeMillis());
      if (past.sha256() != null) {
        json.field("sha256", past.sha256());
      }
      json.rawField("state", past.stateJson());
    } else if (answer instanceof Answer.Created created) {
      json.name("created").literal(Boolean.toString(created.fresh()));
    } else if (answer instanceof CatalogAnswer catalog) {
      CatalogJson.write(json, catalog);
    } else if (answer instanceof Report report) {
      json.fieldsOf(FleetJson.forClient(report));
    }
  }

  public static void error(JsonWriter json, String status, String reason, String message) {
    json.field("status", status).field("reason", reason).field("message", message);
  }

  public static void event(JsonWriter json, Event event) {
    if (event instanceof Event.Edit edit) {
      json.raw(EDIT).name(BOARD).string(edit.board()).name(SEQ).number(edit.seq());
      json.name(HASH).hash(edit.hash()).name(VIEW).number(edit.view());
      if (edit.timeMillis() != 0) {
        json.name(TIME).number(edit.timeMillis());
      }
      if (edit.isTimeUncertain()) {
        json.name("timeUncertain").literal("true");
      }
      json.name(CLIENT).string(edit.client()).name(N).number(edit.n());
      json.name(SUBJECT).string(edit.subject()).name(OPS).raw(edit.opsJson());
      json.name(WITH).beginArray();
      for (int i = 0; i < edit.with().size(); i++) {
        json.string(edit.with().get(i));
      }
      json.endArray();
    } else if (event instanceof Event.Snapshot snapshot) {
      board(json.field("type", "snapshot"), snapshot);
    } else if (event instanceof Event.View view) {
      json.field("type", "view").field("board", view.board()).field("view", view.view());
      json.field("seq", view.seq()).field("members", view.members());
    } else if (event instanceof Event.Pending holds) {
      pending(json.field("type", "pending").field("board", holds.board()), holds.pending());
    } else if (event instanceof Event.Stalled stalled) {
      json.field("type", "stalled").field("board", event.board()).field("reason", stalled.reason());
    } else if (event instanceof Event.Ended ended) {
      json.field("type", "ended").field("board", event.board());
      if (ended.isAhead()) {
        json.field("reason", "ahead");
      }
    } else {
      json.field("type", "live").field("board", event.board());
    }
  }

  private static void pending(JsonWriter json, List<Event.Held> pending) {
    json.name("pending").beginArray();
    for (Event.Held held : pending) {
      json.beginObject().field("client", held.id().client()).field("n", held.id().n());
      json.field("subject", held.id().subject()).rawField("ops", held.opsJson()).endObject();
    }
    json.endArray();
  }

  private static void read(JsonWriter json, Event.Snapshot snapshot) {
    board(json, snapshot);
    BoardFacts facts = snapshot.facts();
    if (facts != null) {
      CatalogJson.labels(json.field("app", facts.app()), facts.labels());
    }
  }

  private static void board(JsonWriter json, Event.Snapshot snapshot) {
    json.field("board", snapshot.board()).field("seq", snapshot.seq());
    json.field("hash", snapshot.hash()).field("view", snapshot.view());
    json.field("era", snapshot.era().toString());
    if (snapshot.sha256() != null) {
      json.field("sha256", snapshot.sha256());
    }
    pending(json.rawField("state", snapshot.stateJson()), snapshot.pending());
  }

  /** Writes the servers, and the features that a client cannot take for granted. */
  public static void cluster(
      JsonWriter json,
      int format,
      List<Service.ServerInfo> servers,
      Function<Address, String> urls) {
    json.name("features").beginArray();
    Features.activeIn(format).forEach(json::string);
    json.endArray();
    json.name("servers").beginArray();
    for (Service.ServerInfo server : servers) {
      json.beginObject().field("name", server.id().name());
      json.field("url", urls.apply(server.address())).field("zone", server.zone());
      json.field("status", server.status()).endObject();
    }
    json.endArray();
  }

  public static void placement(JsonWriter json, Map<String, List<ServerId>> rosters) {
    json.name("boards").beginObject();
    rosters.forEach((board, roster) -> json.field(board, roster));
    json.endObject();
  }

  public static void replicas(JsonWriter json, List<Service.ReplicaInfo> replicas) {
    json.name("replicas").beginArray();
    for (Service.ReplicaInfo replica : replicas) {
      json.beginObject().field("board", replica.board()).field("view", replica.view());
      json.field("members", replica.members());
      if (replica.sequencer() == null) {
        json.name("sequencer").literal("null");
      } else {
        json.field("sequencer", replica.sequencer().toString());
      }
      json.field("seq", replica.seq()).field("hash", replica.hash());
      json.field("pending", replica.pending()).field("status", replica.status());
      json.field("memoryBytes", replica.memoryBytes()).endObject();
    }
    json.endArray();
  }

  /** Writes the answer to {@link Service#sample}, which has a digest in place of the state. */
  public static void sample(JsonWriter json, Answer answer) {
    if (answer instanceof Answer.Found found) {
      Event.Snapshot state = found.snapshot();
      json.field("seq", state.seq()).field("hash", state.hash());
      json.field("sha256", requireNonNull(state.sha256()));
    } else {
      json.field("seq", ((Answer.Reached) answer).seq());
    }
  }

  public static long bytesOfServers(List<Service.ServerInfo> servers) {
    return (long) ENVELOPE_BYTES * servers.size();
  }

  public static long bytes(Answer answer) {
    if (answer instanceof Answer.Found found) {
      return bytes(found.snapshot());
    } else if (answer instanceof CatalogAnswer catalog) {
      return catalog.bytes();
    } else if (answer instanceof Answer.Cut cut) {
      return cut.boards().stream().mapToLong(ResponseJson::bytes).sum();
    } else if (answer instanceof Answer.Edits edits) {
      return edits.events().stream().mapToLong(ResponseJson::bytes).sum()
          + edits.bases().values().stream().mapToLong(base -> base.length).sum();
    } else if (answer instanceof Answer.Past past) {
      return (long) ENVELOPE_BYTES + past.stateJson().length;
    } else if (answer instanceof Answer.Listing page) {
      return (long) ENVELOPE_BYTES * (page.boards().size() + page.servers().size());
    }
    return ENVELOPE_BYTES;
  }

  public static long bytes(Event event) {
    if (event instanceof Event.Edit edit) {
      return (long) ENVELOPE_BYTES + edit.opsJson().length;
    } else if (event instanceof Event.Snapshot snapshot) {
      return (long) ENVELOPE_BYTES + snapshot.stateJson().length + bytes(snapshot.pending());
    } else if (event instanceof Event.Pending holds) {
      return ENVELOPE_BYTES + bytes(holds.pending());
    }
    return ENVELOPE_BYTES;
  }

  private static long bytes(List<Event.Held> pending) {
    return pending.stream().mapToLong(held -> (long) ENVELOPE_BYTES + held.opsJson().length).sum();
  }

  static String lowerCase(Enum<?> reason) {
    return reason.name().toLowerCase(Locale.ROOT);
  }
}
