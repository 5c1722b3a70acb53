package tessera.jsondoc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tessera.app.SearchingApp;
import tools.jackson.databind.json.JsonMapper;

/** Finds the objects in a document that have a matching {@code vessel}, or a given member. */
final class DocumentSearch {
  private static final int MAX_PATH_CHARS = 128;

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
      matches.add(new SearchingApp.Match(path, container::toJson));
      return;
    }
    container.forEachChild(
        (token, child) -> {
          if (child instanceof Container) {
            visit(shortened(Pointer.below(path, token)), child);
          }
        });
  }

  /** Each match below a long name would otherwise repeat it. */
  private static String shortened(String path) {
    return path.length() <= MAX_PATH_CHARS
        ? path
        : "#" + UUID.nameUUIDFromBytes(path.getBytes(UTF_8));
  }

  /** Returns whether this operation may make an object match, or bring one that does. */
  static boolean mayBeMatchedBy(Op op, SearchingApp.Search search) {
    if (!(op instanceof Op.WithValue write) || op instanceof Op.Test) {
      return op instanceof Op.Copy || op instanceof Op.Move;
    }
    List<String> steps = op.path().tokens();
    String name = steps.isEmpty() ? "" : steps.get(steps.size() - 1);
    return (name.equals("vessel") && !search.vessel().isEmpty())
        || search.mayName(name)
        || !in(write.value(), search, 1).isEmpty();
  }

  private boolean isMatch(Container object) {
    String vessel = search.vessel().isEmpty() ? "" : textOf(object.get("vessel"));
    return vessel != null
        && search.matchesVessel(vessel)
        && (search.field().isEmpty() || hasField(object));
  }

  private boolean hasField(Container object) {
    var found = new boolean[1];
    object.forEachChild(
        (name, child) -> {
          String text = search.mayName(name) ? textOf(child) : null;
          found[0] |= text != null && search.matchesField(name, text);
        });
    return found[0];
  }

  private static @Nullable String textOf(@Nullable Value value) {
    return value instanceof Scalar scalar
        ? JsonMapper.shared().readTree(scalar.text()).asString()
        : null;
  }
}
