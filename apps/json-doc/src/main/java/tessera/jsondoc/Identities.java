package tessera.jsondoc;

import static java.util.Objects.requireNonNull;
import static tessera.jsondoc.Value.areEqual;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;

/**
 * The members that only one object of a document has, or only one among its siblings, such as a
 * ship's name. Objects have no identity but their keys, and these members show when one has been
 * put under another key.
 */
final class Identities {
  private record Member(String name, StateHash value) {}

  private final Value root;

  /** Whether each member is unique. Most merges never need this. */
  private @Nullable Map<Member, Boolean> members;

  /** The same for the children of each object that has been asked about. */
  private final IdentityHashMap<Container, Map<Member, Boolean>> byParent = new IdentityHashMap<>();

  Identities(Value root) {
    this.root = root;
  }

  /**
   * Takes a place below the root where both documents have an object. Returns whether a member that
   * is unique in both has left that place.
   */
  boolean hasLeft(List<String> place, Identities other) {
    Container inOther = other.at(place);
    var hasLeft = new boolean[1];
    at(place)
        .forEachChild(
            (name, value) -> {
              if (mayIdentify(value) && !areEqual(value, inOther.get(name))) {
                var member = new Member(name, value.hash());
                hasLeft[0] |=
                    (isUnique(member) && other.isUnique(member))
                        || (isUniqueBeside(place, member) && other.isUniqueBeside(place, member));
              }
            });
    return hasLeft[0];
  }

  /** Returns whether the object at a place has a member in both documents, and no other has it. */
  boolean hasStayed(List<String> place, String name, Identities other) {
    Value value = at(place).get(name);
    if (value == null || !areEqual(value, other.at(place).get(name))) {
      return false;
    }
    var member = new Member(name, value.hash());
    return isUnique(member) && other.isUnique(member);
  }

  private Container at(List<String> place) {
    var object = (Container) root;
    for (String token : place) {
      object = (Container) requireNonNull(object.get(token));
    }
    return object;
  }

  private static boolean mayIdentify(Value value) {
    return value instanceof Container
        ? value.values() > 1
        : !areEqual(value, Scalar.TRUE)
            && !areEqual(value, Scalar.FALSE)
            && !areEqual(value, Scalar.NULL);
  }

  private boolean isUnique(Member member) {
    if (members == null) {
      members = new HashMap<>();
      collect(root, members);
    }
    return members.getOrDefault(member, false);
  }

  private boolean isUniqueBeside(List<String> place, Member member) {
    return byParent
        .computeIfAbsent(at(place.subList(0, place.size() - 1)), Identities::membersOfChildren)
        .getOrDefault(member, false);
  }

  private static Map<Member, Boolean> membersOfChildren(Container parent) {
    var found = new HashMap<Member, Boolean>();
    parent.forEachChild((unused, child) -> count(child, found));
    return found;
  }

  private static void collect(Value value, Map<Member, Boolean> found) {
    count(value, found);
    if (value instanceof Container container) {
      container.forEachChild((unused, child) -> collect(child, found));
    }
  }

  private static void count(Value value, Map<Member, Boolean> found) {
    if (value instanceof Container object && !object.isArray()) {
      object.forEachChild(
          (name, child) -> {
            if (mayIdentify(child)) {
              found.merge(new Member(name, child.hash()), true, (first, again) -> false);
            }
          });
    }
  }
}
