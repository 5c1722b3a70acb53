package tessera.jsondoc;

import static java.util.Objects.requireNonNull;
import static tessera.jsondoc.Value.areEqual;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tessera.app.ConflictException;

/**
 * A three-way merge of documents. Members are paired by name, and elements by index. States do not
 * show whether an index still means the same element, so {@link FixedPlaces} notes what is assumed.
 */
final class DocumentMerge {
  private final FixedPlaces places;
  private final List<String> tokens = new ArrayList<>();
  private final Identities inFrom;
  private final Identities inTo;
  private final Identities inPresent;

  private DocumentMerge(FixedPlaces places, Value from, Value to, Value present) {
    this.places = places;
    this.inFrom = new Identities(from);
    this.inTo = new Identities(to);
    this.inPresent = new Identities(present);
  }

  static Value of(FixedPlaces places, Value from, Value to, Value present) {
    var merge = new DocumentMerge(places, from, to, present);
    Value merged = requireNonNull(merge.merge(from, to, present));
    if (merged.size() > Document.MAX_SIZE) {
      throw new ConflictException("the document would be too large");
    }
    return merged;
  }

  /** Null stands for a member that is absent. */
  private @Nullable Value merge(@Nullable Value from, @Nullable Value to, @Nullable Value present) {
    if (areEqual(from, to)) {
      return present;
    } else if (areEqual(from, present)) {
      return to;
    } else if (from instanceof Container was
        && to instanceof Container wanted
        && present instanceof Container now
        && was.isArray() == wanted.isArray()
        && was.isArray() == now.isArray()) {
      return was.isArray()
          ? mergeElements(was.children(), wanted.children(), now.children())
          : mergeMembers(was, wanted, now);
    }
    throw conflict(from == null ? "added" : present == null ? "removed" : "changed");
  }

  private @Nullable Value mergeChild(
      String token, @Nullable Value from, @Nullable Value to, @Nullable Value present) {
    tokens.add(token);
    Value merged = merge(from, to, present);
    tokens.remove(tokens.size() - 1);
    return merged;
  }

  private Container mergeMembers(Container from, Container to, Container present) {
    if (!tokens.isEmpty()) {
      places.assumeUnreplaced(tokens);
      if (misleads(inPresent, from, to) || misleads(inTo, from, present)) {
        throw conflict("exchanged for another object, or changed,");
      }
    }
    Container result = present;
    for (String name : differences(from, to)) {
      Value merged = mergeChild(name, from.get(name), to.get(name), present.get(name));
      result = requireNonNull(merged == null ? result.remove(name) : result.add(name, merged));
    }
    return result;
  }

  /**
   * Whether one side may have put another object in the place of the one that the other side has
   * changed. A diff exchanges two objects member by member, so no edit need have written either
   * whole. But an exchange would have taken along any unique value that the change replaces.
   */
  private boolean misleads(Identities side, Container from, Container changed) {
    return (inFrom.hasLeft(tokens, side) || side.hasLeft(tokens, inFrom))
        && !differences(from, changed).stream()
            .allMatch(name -> inFrom.hasStayed(tokens, name, side));
  }

  private static List<String> differences(Container from, Container to) {
    var names = new TreeSet<String>();
    from.forEachChild((name, unused) -> names.add(name));
    to.forEachChild((name, unused) -> names.add(name));
    return names.stream().filter(name -> !areEqual(from.get(name), to.get(name))).toList();
  }

  private Container mergeElements(List<Value> from, List<Value> to, List<Value> present) {
    List<Value> merged =
        from.size() == to.size() ? replacing(from, to, present) : splicing(from, to, present);
    return Container.of(true, EntryTree.of(merged.stream().map(Entry::element).toList()));
  }

  private List<Value> replacing(List<Value> from, List<Value> to, List<Value> present) {
    int end = from.size() - Alignment.commonSuffix(from, to);
    if (present.size() < end) {
      throw conflict("changed");
    }
    places.assume(tokens, end - 1, true);
    var merged = new ArrayList<>(present);
    for (int i = 0; i < end; i++) {
      if (!areEqual(from.get(i), to.get(i))) {
        // An element is one unit, since replacing its members may have made it another.
        if (!areEqual(from.get(i), present.get(i))) {
          tokens.add(Integer.toString(i));
          throw conflict("changed");
        }
        merged.set(i, to.get(i));
      }
    }
    return merged;
  }

  /** Among equal values an insertion or a removal may lie anywhere, so all of those count. */
  private List<Value> splicing(List<Value> from, List<Value> to, List<Value> present) {
    int shorter = Math.min(from.size(), to.size());
    int prefix = Alignment.commonPrefix(from, to);
    int suffix = Alignment.commonSuffix(from, to);
    int start = Math.min(prefix, shorter - suffix);
    int rest = Math.min(suffix, shorter - prefix);
    int end = from.size() - rest;
    boolean mayAppend = rest == 0 && to.size() > from.size();
    if (present.size() < end
        || (mayAppend && present.size() > end)
        || Alignment.commonPrefix(from.subList(start, end), present.subList(start, end))
            < end - start) {
      throw conflict("changed");
    }
    places.assume(tokens, to.size() > from.size() ? end : end - 1, false);
    var merged = new ArrayList<>(present.subList(0, start));
    merged.addAll(to.subList(start, to.size() - rest));
    merged.addAll(present.subList(end, present.size()));
    return merged;
  }

  private ConflictException conflict(String verb) {
    String path = tokens.stream().reduce("", Pointer::below);
    return new ConflictException(
        (path.isEmpty() ? "the document" : Pointer.quote(path)) + " has been " + verb + " since");
  }
}
