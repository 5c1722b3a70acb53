package tessera.server.gateway.json;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tessera.api.CatalogAnswer;
import tessera.api.FeedEvent;

/** Writes a {@link CatalogAnswer}'s fields into an open object, as clients see them. */
final class CatalogJson {
  private CatalogJson() {}

  static void write(JsonWriter json, CatalogAnswer answer) {
    if (answer instanceof CatalogAnswer.Marks found) {
      labels(json.field("board", found.board()), found.marks().labels());
    } else if (answer instanceof CatalogAnswer.Revision present) {
      json.field("revision", present.number());
    } else if (answer instanceof CatalogAnswer.Heads page) {
      boards(json, page);
    } else if (answer instanceof CatalogAnswer.Page page) {
      objects(json, "events", page.events(), event -> event(json, event));
      json.field("cursor", CursorText.of(page.cursor())).field("behind", page.behind());
      unavailable(json, page.unavailable());
    } else if (answer instanceof CatalogAnswer.Matches found) {
      objects(
          json,
          "matches",
          found.matches(),
          it -> json.field("board", it.board()).field("seq", it.seq()).rawField("call", it.json()));
      json.field("settled", found.isSettled()).field("truncated", found.isTruncated());
      unavailable(json, found.unavailable());
    }
  }

  private static void boards(JsonWriter json, CatalogAnswer.Heads page) {
    objects(
        json,
        "boards",
        page.entries().stream().filter(it -> it.head().isKnown()).toList(),
        it -> {
          json.field("board", it.board()).field("app", it.app()).field("seq", it.head().seq());
          labels(json.field("bytes", it.head().bytes()), it.labels());
          json.field("deleted", it.head().isDeleted());
        });
    if (!page.next().isEmpty()) {
      json.field("next", page.next());
    }
    unavailable(
        json,
        page.entries().stream()
            .filter(it -> !it.head().isKnown())
            .map(CatalogAnswer.Heads.Entry::board)
            .toList());
  }

  private static void event(JsonWriter json, FeedEvent event) {
    if (event instanceof FeedEvent.Edit applied) {
      ResponseJson.event(json, applied.edit());
    } else if (event instanceof FeedEvent.Fate fate) {
      json.field("type", ResponseJson.lowerCase(fate.type())).field("board", fate.board());
    } else if (event instanceof FeedEvent.State given) {
      if (given.reason() == FeedEvent.State.Reason.CREATED) {
        json.field("type", "created");
      } else {
        json.field("type", "snapshot").field("reason", ResponseJson.lowerCase(given.reason()));
      }
      CatalogAnswer.State state = given.state();
      json.field("board", state.board()).field("app", state.app()).field("seq", state.seq());
      json.field("hash", state.hash()).rawField("state", state.json());
    }
  }

  private static <T> void objects(JsonWriter json, String name, List<T> items, Consumer<T> fields) {
    json.name(name).beginArray();
    for (T item : items) {
      json.beginObject();
      fields.accept(item);
      json.endObject();
    }
    json.endArray();
  }

  private static void unavailable(JsonWriter json, List<String> boards) {
    json.name("unavailable").beginArray();
    boards.forEach(json::string);
    json.endArray();
  }

  static void labels(JsonWriter json, Map<String, String> labels) {
    json.name("labels").beginObject();
    labels.forEach(json::field);
    json.endObject();
  }
}
