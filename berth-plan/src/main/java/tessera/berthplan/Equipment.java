package tessera.berthplan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;

/**
 * A plan's berths, or its cranes, in the order given. Each is hashed with the name before it: that
 * fixes the order, and yet a removal from the middle changes only two parts of the sum.
 */
final class Equipment {
  private final Kind kind;
  private final Map<String, Resource> byName = new HashMap<>();
  private @Nullable Resource first;
  private @Nullable Resource last;
  private StateHash hash = StateHash.ZERO;

  Equipment(Kind kind) {
    this.kind = kind;
  }

  Kind kind() {
    return kind;
  }

  int size() {
    return byName.size();
  }

  StateHash hash() {
    return hash;
  }

  @Nullable Resource find(String name) {
    return byName.get(name);
  }

  Resource get(String name) {
    return Objects.requireNonNull(byName.get(name), "a booked call is equipped");
  }

  List<Resource> inOrder() {
    var all = new ArrayList<Resource>(size());
    for (Resource resource = first; resource != null; resource = resource.next) {
      all.add(resource);
    }
    return all;
  }

  /** Puts it last. One that is here already keeps its bookings. */
  void append(String name) {
    Resource resource = byName.containsKey(name) ? remove(name) : new Resource(name);
    byName.put(name, resource);
    link(last, resource);
    link(resource, null);
    hash = hash.plus(partOf(resource));
  }

  Resource remove(String name) {
    Resource resource = get(name);
    byName.remove(name);
    hash = hash.minus(partOf(resource)).minus(partOf(resource.next));
    link(resource.previous, resource.next);
    hash = hash.plus(partOf(resource.next));
    return resource;
  }

  private void link(@Nullable Resource before, @Nullable Resource after) {
    if (before == null) {
      first = after;
    } else {
      before.next = after;
    }
    if (after == null) {
      last = before;
    } else {
      after.previous = before;
    }
  }

  private StateHash partOf(@Nullable Resource resource) {
    if (resource == null) {
      return StateHash.ZERO;
    }
    Resource previous = resource.previous;
    return PartHash.of(kind, previous == null ? "" : previous.name(), resource.name());
  }
}
