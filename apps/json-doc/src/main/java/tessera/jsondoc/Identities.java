package tessera.jsondoc;

import static tessera.jsondoc.Value.areEqual;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;

/**
 * The members that only one object of a document has, such as a ship's name. Objects have no
 * identity but their keys, and these members show when one has been put under another key.
 */
final class Identities {
  private record Member(String name, StateHash value) {}

  private final Value root;

  /** Whether each member is unique. Most merges never need this. */
  private @Nullable Map<Member, Boolean> members;

  Identities(Value root) {
    this.root = root;
  }

  /**
   * Takes this document's object at some place, and the other's at the same place. Returns whether
   * a member that is unique in both has left that place.
   */
  boolean hasLeft(Container object, Identities other, Container inOther) {
    var hasLeft = new boolean[1];
    object.forEachChild(
        (name, value) -> {
          if (mayIdentify(value) && !areEqual(value, inOther.get(name))) {
            var member = new Member(name, value.hash());
            hasLeft[0] |= isUnique(member) && other.isUnique(member);
          }
        });
    return hasLeft[0];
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

  private static void collect(Value value, Map<Member, Boolean> found) {
    if (value instanceof Container container) {
      container.forEachChild(
          (name, child) -> {
            if (!container.isArray() && mayIdentify(child)) {
              found.merge(new Member(name, child.hash()), true, (first, again) -> false);
            }
            collect(child, found);
          });
    }
  }
}
