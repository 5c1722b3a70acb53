package tessera.jsondoc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;
import tessera.app.Steps;

/**
 * The patches that lead from one document to another. Each value is tested before it is changed. An
 * array's element is tested whole, since another patch may have put a similar one in its place.
 */
final class DocumentDiff {
  /** What an operation takes beside its path and its value. */
  private static final int FRAME_BYTES = "{'op':'replace','path':,'value':},".length();

  private final Steps steps;

  /** The tests that are to share a step with the next change. */
  private final ByteArrayOutputStream tests = new ByteArrayOutputStream();

  private DocumentDiff(int maxStepBytes) {
    this.steps = new Steps(maxStepBytes);
  }

  static List<byte[]> between(Value from, Value to, int maxStepBytes) {
    var diff = new DocumentDiff(maxStepBytes);
    diff.change("", from, to);
    return diff.steps.finish();
  }

  /** A collision of hashes can be forged, so equal ones prove nothing. */
  private static boolean areEqual(Value one, Value other) {
    return one.hash().equals(other.hash()) && Arrays.equals(one.toJson(), other.toJson());
  }

  private void change(String path, Value old, Value wanted) {
    if (areEqual(old, wanted)) {
      return;
    }
    if (old instanceof Container was
        && wanted instanceof Container is
        && was.isArray() == is.isArray()) {
      if (is.isArray()) {
        changeElements(path, valuesOf(was), valuesOf(is));
      } else {
        changeMembers(path, was, is);
      }
    } else {
      test(path, old);
      put("replace", path, wanted);
    }
  }

  private void changeMembers(String path, Container was, Container is) {
    was.forEachChild(
        (name, old) -> {
          if (is.get(name) == null) {
            remove(Pointer.below(path, name), old);
          }
        });
    is.forEachChild(
        (name, wanted) -> {
          Value old = was.get(name);
          if (old == null) {
            put("add", Pointer.below(path, name), wanted);
          } else {
            change(Pointer.below(path, name), old, wanted);
          }
        });
  }

  /** Keeps each element that is in turn, and inserts or removes those that only one side has. */
  private void changeElements(String path, List<Value> was, List<Value> is) {
    Map<StateHash, Integer> oldLeft = countsOf(was);
    Map<StateHash, Integer> newLeft = countsOf(is);
    int index = 0;
    for (int next = 0; next < was.size() || index < is.size(); ) {
      Value old = next < was.size() ? was.get(next) : null;
      Value wanted = index < is.size() ? is.get(index) : null;
      boolean staysLater = old != null && newLeft.getOrDefault(old.hash(), 0) > 0;
      boolean comesLater = wanted != null && oldLeft.getOrDefault(wanted.hash(), 0) > 0;
      String place = path + "/" + index;
      if (wanted != null && (old == null || (staysLater && !comesLater))) {
        insert(old == null ? path + "/-" : place, place, old, wanted);
        old = null;
      } else if (old != null && (wanted == null || (comesLater && !staysLater))) {
        remove(place, old);
        wanted = null;
      } else if (old != null && wanted != null && !areEqual(old, wanted)) {
        changeElement(place, old, wanted);
      }
      if (old != null) {
        oldLeft.merge(old.hash(), -1, Integer::sum);
        next++;
      }
      if (wanted != null) {
        newLeft.merge(wanted.hash(), -1, Integer::sum);
        index++;
      }
    }
  }

  private void changeElement(String place, Value old, Value wanted) {
    if (old instanceof Container && wanted instanceof Container) {
      testIfSmall(place, old);
    }
    change(place, old, wanted);
  }

  private void insert(String target, String place, @Nullable Value following, Value value) {
    if (following != null) {
      testIfSmall(place, following);
    }
    put("add", target, place, value);
  }

  private static List<Value> valuesOf(Container array) {
    var values = new ArrayList<Value>();
    array.entries().forEach(entry -> values.add(entry.value()));
    return values;
  }

  private static Map<StateHash, Integer> countsOf(List<Value> values) {
    var counts = new HashMap<StateHash, Integer>();
    values.forEach(value -> counts.merge(value.hash(), 1, Integer::sum));
    return counts;
  }

  private void remove(String path, Value old) {
    test(path, old);
    addChange(op("remove", path, null));
  }

  private void put(String kind, String path, Value value) {
    put(kind, path, path, value);
  }

  /** A value that is too large for one step is put there empty, and is then filled. */
  private void put(String kind, String target, String place, Value value) {
    byte[] op = op(kind, target, value);
    if (steps.fits(op.length) || !(value instanceof Container large)) {
      addChange(op);
    } else {
      addChange(op(kind, place, Container.of(large.isArray(), EntryTree.of(List.of()))));
      large.forEachChild((token, child) -> put("add", Pointer.below(place, token), child));
    }
  }

  /** A value that is too large for one step is tested in parts. */
  private void test(String path, Value old) {
    byte[] op = op("test", path, old);
    if (steps.fits(op.length) || !(old instanceof Container large)) {
      addTest(op);
    } else {
      large.forEachChild((token, child) -> test(Pointer.below(path, token), child));
    }
  }

  /** A test of what only tells the place must not make a small change take several steps. */
  private void testIfSmall(String path, Value value) {
    byte[] op = op("test", path, value);
    if (steps.fits(16L * op.length)) {
      addTest(op);
    }
  }

  private void addTest(byte[] op) {
    if (tests.size() > 0 && !steps.fits(tests.size() + 1L + op.length)) {
      steps.add(tests.toByteArray());
      tests.reset();
    } else if (tests.size() > 0) {
      tests.write(',');
    }
    tests.writeBytes(op);
  }

  private void addChange(byte[] op) {
    addTest(op);
    steps.add(tests.toByteArray());
    tests.reset();
  }

  private static byte[] op(String kind, String path, @Nullable Value value) {
    var out = new ByteArrayOutputStream(FRAME_BYTES + path.length());
    out.writeBytes(("{\"op\":\"" + kind + "\",\"path\":").getBytes(UTF_8));
    out.writeBytes(Scalar.quote(path));
    if (value != null) {
      out.writeBytes(",\"value\":".getBytes(UTF_8));
      value.writeTo(out);
    }
    out.write('}');
    return out.toByteArray();
  }
}
