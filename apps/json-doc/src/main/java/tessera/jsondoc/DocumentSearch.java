package tessera.jsondoc;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.app.SearchingApp;
import tools.jackson.databind.json.JsonMapper;

/** Finds the objects in a document that have a matching {@code vessel}, or a given member. */
final class DocumentSearch {
  private final SearchingApp.Search search;
  private final int limit;
  private final List<SearchingApp.Match> matches = new ArrayList<>();

  private DocumentSearch(SearchingApp.Search search, int limit) {
    this.search = search;
    this.limit = limit;
  }

  static List<SearchingApp.Match> in(Value root, SearchingApp.Search search, int limit) {
    var finder = new DocumentSearch(search, limit);
    finder.visit("", root);
    return finder.matches;
  }

  private void visit(String path, Value value) {
    if (matches.size() >= limit || !(value instanceof Container container)) {
      return;
    } else if (!container.isArray() && isMatch(container)) {
      matches.add(new SearchingApp.Match(path, container.toJson()));
      return;
    }
    container.forEachChild(
        (token, child) -> {
          if (child instanceof Container) {
            visit(Pointer.below(path, token), child);
          }
        });
  }

  private boolean isMatch(Container object) {
    String vessel = search.vessel().isEmpty() ? "" : textOf(object.get("vessel"));
    return vessel != null
        && search.matchesVessel(vessel)
        && (search.field().isEmpty() || search.value().equals(textOf(object.get(search.field()))));
  }

  private static @Nullable String textOf(@Nullable Value value) {
    return value instanceof Scalar scalar
        ? JsonMapper.shared().readTree(scalar.text()).asString()
        : null;
  }
}
