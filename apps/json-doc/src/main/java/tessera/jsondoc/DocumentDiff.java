package tessera.jsondoc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.jsondoc.Value.areEqual;

import java.io.ByteArrayOutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.app.Steps;

/**
 * The patches that lead from one document to another. Each value is tested before it is changed. So
 * is whatever tells its place, since another patch may have put a similar value there.
 */
final class DocumentDiff {
  private enum Kind {
    ADD("\"add\""),
    /** No {@code test} can say that a member is absent. Other readers of patches ignore this. */
    ADD_NEW("\"add\",\"ifAbsent\":true"),
    REMOVE("\"remove\""),
    REPLACE("\"replace\""),
    TEST("\"test\"");

    final String json;

    Kind(String json) {
      this.json = json;
    }
  }

  /** What an operation takes beside its path and its value. */
  private static final int FRAME_BYTES = "{'op':'replace','path':,'value':},".length();

  /** A test that only tells a place takes at most this part of a step. */
  private static final int PLACE_TEST_SHARE = 16;

  private final Steps builder;
  private final boolean isStrict;
  private final List<byte[]> steps;

  /** The tests that are to share a step with the next change. */
  private final ByteArrayOutputStream tests = new ByteArrayOutputStream();

  private boolean lacksTest;

  private DocumentDiff(Value from, Value to, int maxStepBytes, boolean isStrict) {
    this.builder = new Steps(maxStepBytes, from.size() + to.size());
    this.isStrict = isStrict;
    if (!areEqual(from, to)) {
      change("", from, to, false);
    }
    this.steps = builder.finish();
  }

  /** Tests as little as it can, for a board that may long have gone on. */
  static DocumentDiff sparing(Value from, Value to, int maxStepBytes) {
    return new DocumentDiff(from, to, maxStepBytes, false);
  }

  /** Tests each array that changes, and each object that gains a member, as a whole. */
  static DocumentDiff strict(Value from, Value to, int maxStepBytes) {
    return new DocumentDiff(from, to, maxStepBytes, true);
  }

  List<byte[]> steps() {
    return steps;
  }

  boolean isGuarded() {
    return isStrict && !lacksTest && steps.size() <= 1;
  }

  /** Takes two values that differ, and whether a container around the old one has been tested. */
  private void change(String path, Value old, Value wanted, boolean isPlaced) {
    if (old instanceof Container was
        && wanted instanceof Container is
        && was.isArray() == is.isArray()) {
      if (is.isArray()) {
        changeElements(path, was, is, isPlaced);
      } else {
        changeMembers(
            path, was, is, isPlaced || (isStrict && gains(was, is) && tryTest(path, was)));
      }
    } else {
      test(path, old);
      put(Kind.REPLACE, path, path, wanted);
    }
  }

  private static boolean gains(Container was, Container is) {
    var gains = new boolean[1];
    is.forEachChild((name, unused) -> gains[0] |= was.get(name) == null);
    return gains[0];
  }

  private void changeMembers(String path, Container was, Container is, boolean isPlaced) {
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
            String place = Pointer.below(path, name);
            put(Kind.ADD_NEW, place, place, wanted);
          } else if (!areEqual(old, wanted)) {
            change(Pointer.below(path, name), old, wanted, isPlaced);
          }
        });
  }

  private void changeElements(String path, Container was, Container is, boolean isInTested) {
    var alignment = new Alignment(was.children(), is.children());
    boolean isPlaced =
        isInTested || ((isStrict || alignment.needsWholeTest()) && tryTest(path, was));
    for (Alignment.Difference it : alignment.differences()) {
      String place = path + "/" + it.index();
      Value old = it.old();
      Value wanted = it.wanted();
      if (old != null && wanted != null) {
        boolean isWithin = !isPlaced && old instanceof Container && wanted instanceof Container;
        change(place, old, wanted, isPlaced || (isWithin && identify(place, old)));
      } else if (old != null) {
        remove(place, old);
      } else if (wanted != null) {
        Value following = it.following();
        if (following != null && !isPlaced) {
          identify(place, following);
        }
        put(Kind.ADD, following == null ? path + "/-" : place, place, wanted);
      }
    }
  }

  /** Tests an element, and returns true, or else the scalars in it, among which its id will be. */
  private boolean identify(String place, Value element) {
    if (tryTest(place, element)) {
      return true;
    } else if (element instanceof Container large && !large.isArray()) {
      var spent = new long[1];
      large.forEachChild(
          (name, member) -> {
            if (member instanceof Scalar && builder.fits(PLACE_TEST_SHARE * spent[0])) {
              String path = Pointer.below(place, name);
              spent[0] +=
                  FRAME_BYTES
                      + (tryTest(path, member) ? leastBytesOf(path, member) : path.length());
            }
          });
    }
    return false;
  }

  private void remove(String path, Value old) {
    test(path, old);
    addChange(op(Kind.REMOVE, path, null));
  }

  /** A value that is too large for one step is put there empty, and is then filled. */
  private void put(Kind kind, String target, String place, Value value) {
    if (value instanceof Container large && !fits(kind, target, value)) {
      addChange(op(kind, place, Container.of(large.isArray(), EntryTree.EMPTY)));
      large.forEachChild(
          (token, child) -> {
            String below = Pointer.below(place, token);
            put(Kind.ADD, below, below, child);
          });
    } else {
      addChange(op(kind, target, value));
    }
  }

  /** A value that is too large for one step is tested in parts. */
  private void test(String path, Value old) {
    if (old instanceof Container large && !fits(Kind.TEST, path, old)) {
      large.forEachChild((token, child) -> test(Pointer.below(path, token), child));
    } else {
      addTest(op(Kind.TEST, path, old));
    }
  }

  private boolean fits(Kind kind, String path, Value value) {
    return builder.fits(leastBytesOf(path, value)) && builder.fits(op(kind, path, value).length);
  }

  /** Spares writing out a large value once for each level above it. */
  private static long leastBytesOf(String path, Value value) {
    return path.length() + value.size() - (Value.OVERHEAD_BYTES - 1L) * value.values();
  }

  /** Tests a value that only tells a place, if there is room for that. */
  private boolean tryTest(String path, Value value) {
    if (builder.fits(PLACE_TEST_SHARE * leastBytesOf(path, value))) {
      byte[] op = op(Kind.TEST, path, value);
      if (builder.fits((long) PLACE_TEST_SHARE * op.length)) {
        addTest(op);
        return true;
      }
    }
    lacksTest = true;
    return false;
  }

  private void addTest(byte[] op) {
    if (tests.size() > 0 && !builder.fits(tests.size() + 1L + op.length)) {
      builder.add(tests.toByteArray());
      tests.reset();
    } else if (tests.size() > 0) {
      tests.write(',');
    }
    tests.writeBytes(op);
  }

  private void addChange(byte[] op) {
    addTest(op);
    builder.add(tests.toByteArray());
    tests.reset();
  }

  private static byte[] op(Kind kind, String path, @Nullable Value value) {
    var out = new ByteArrayOutputStream(FRAME_BYTES + path.length());
    out.writeBytes(("{\"op\":" + kind.json + ",\"path\":").getBytes(UTF_8));
    out.writeBytes(Scalar.quote(path));
    if (value != null) {
      out.writeBytes(",\"value\":".getBytes(UTF_8));
      value.writeTo(out);
    }
    out.write('}');
    return out.toByteArray();
  }
}
