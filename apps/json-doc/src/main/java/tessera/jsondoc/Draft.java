package tessera.jsondoc;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.app.Rejection;

/**
 * The trial run of a patch on a document: its result, and the locks and space that the result
 * depends on.
 */
final class Draft {
  private final boolean checksAbsence;
  private final long sizeBefore;
  private final List<Lock> locks = new ArrayList<>();
  private Value root;
  private long peakGrowth;
  private @Nullable Rejection rejection;
  private int index;

  Draft(Value document, List<Op> ops, boolean checksAbsence) {
    this.checksAbsence = checksAbsence;
    sizeBefore = document.size();
    root = document;
    // Operations after a failure still record their locks, since "held" takes precedence over
    // other reasons.
    for (Op op : ops) {
      run(op);
      index++;
    }
  }

  Optional<Rejection> rejection() {
    return Optional.ofNullable(rejection);
  }

  Value result() {
    return root;
  }

  List<Lock> locks() {
    return locks;
  }

  long growth() {
    return root.size() - sizeBefore;
  }

  long peakGrowth() {
    return peakGrowth;
  }

  private void run(Op op) {
    if (op instanceof Op.Add add) {
      if (checksAbsence && add.ifAbsent() && add.path().find(root) != null) {
        reject("test_failed", add.path() + " is there already");
      }
      add(add.path(), add.value());
    } else if (op instanceof Op.Remove remove) {
      remove(remove.path());
    } else if (op instanceof Op.Replace replace) {
      replace(replace.path(), replace.value());
    } else if (op instanceof Op.Copy copy) {
      add(copy.path(), read(copy.from()));
    } else if (op instanceof Op.Move move) {
      Value value = read(move.from());
      if (!move.from().equals(move.path())) {
        remove(move.from());
        add(move.path(), value);
      }
    } else if (op instanceof Op.Test test && !areEqual(read(test.path()), test.value())) {
      reject("test_failed", test.path() + " has another value");
    }
  }

  private Value read(Pointer path) {
    locks.add(new Lock(path, false));
    Value value = path.find(root);
    if (value == null) {
      rejectAsMissing(path);
      return Scalar.NULL;
    }
    return value;
  }

  private void add(Pointer path, Value value) {
    lockWithSiblings(path);
    step(path, path.isRoot() ? value : path.edit(root, (in, token) -> in.add(token, value)));
  }

  private void remove(Pointer path) {
    lockWithSiblings(path);
    step(path, path.edit(root, Container::remove));
  }

  private void replace(Pointer path, Value value) {
    locks.add(new Lock(path, true));
    step(path, path.isRoot() ? value : path.edit(root, (in, token) -> in.replace(token, value)));
  }

  /**
   * Takes a write lock for an insertion or removal. In an array that renumbers the other elements,
   * so the whole array is locked.
   */
  private void lockWithSiblings(Pointer path) {
    boolean renumbers =
        !path.isRoot() && path.parent().find(root) instanceof Container parent && parent.isArray();
    locks.add(new Lock(renumbers ? path.parent() : path, true));
  }

  /**
   * Accepts the result of one operation. Limits are checked after each, because sixty copies of a
   * document into itself would overflow a long.
   */
  private void step(Pointer path, @Nullable Value next) {
    if (next == null) {
      rejectAsMissing(path);
    } else if (next.depth() > Document.MAX_DEPTH) {
      reject("too_deep", "a document nests at most " + Document.MAX_DEPTH + " deep");
    } else if (rejection == null) {
      root = next;
      peakGrowth = Math.max(peakGrowth, growth());
      if (next.size() > Document.MAX_SIZE) {
        reject("full", "the document would be too large");
      }
    }
  }

  private void rejectAsMissing(Pointer path) {
    reject("missing", "there is no such place as " + path);
  }

  private void reject(String reason, String message) {
    if (rejection == null) {
      rejection = new Rejection(reason, "operation " + index + ": " + message);
    }
  }

  /**
   * Compares values by their text, since a hash collision can be forged. Sizes are compared first,
   * so the size of the patch bounds the work.
   */
  private static boolean areEqual(Value found, Value expected) {
    return found.size() == expected.size() && Arrays.equals(found.toJson(), expected.toJson());
  }
}
