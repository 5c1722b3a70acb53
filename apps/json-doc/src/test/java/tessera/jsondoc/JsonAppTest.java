package tessera.jsondoc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.app.BadInputException;
import tessera.app.Format7Hash;
import tessera.app.Hold;
import tessera.app.Rejection;
import tessera.app.SizedState;
import tessera.app.State;
import tessera.kit.AppCheck;
import tools.jackson.databind.json.JsonMapper;

/**
 * Tests the JSON app. RFC 6902 itself is tested through a cluster, in the server's {@code
 * JsonPatchSuiteTest}.
 */
class JsonAppTest {
  private final JsonApp app = new JsonApp();

  @Test
  void keepsTheContractOfAnApp() {
    AppCheck.of(app, Patches.INIT, Patches::next).seeds(1, 400).run();
  }

  @Test
  void aSoundDocumentMatchesItsHash() {
    var random = new SplittableRandom(1);
    for (int run = 0; run < 200; run++) {
      var document = (Document) app.create(Patches.INIT.getBytes(UTF_8));
      for (int i = 0; i < 50; i++) {
        String patch = Patches.next(random, JsonMapper.shared().readTree(document.toJson()));
        try {
          document.apply(patch.getBytes(UTF_8), i);
        } catch (BadInputException invalid) {
          continue;
        }
        assertThat(document.matchesItsHash()).isTrue();
      }
    }
    var odd =
        (Document) create("[-0, 1e21, -2.5e-7, true, null, '', '\\n\\\\', 'é😀\\u007f', [], {}]");
    assertThat(odd.matchesItsHash()).isTrue();
    for (char c = 0; c < Character.MIN_SURROGATE; c++) {
      assertThat(new Document(Scalar.of(c + "u" + c)).matchesItsHash()).isTrue();
    }
  }

  @Test
  void aFlippedBitDoesNotMatchTheHash() {
    Scalar text = Scalar.of("aurora");
    var document = new Document(Container.of(true, EntryTree.of(List.of(Entry.element(text)))));

    text.text()[2] ^= 1;

    assertThat(document.matchesItsHash()).isFalse();
  }

  @Test
  void hashesAreAsDocumented() throws IOException {
    String page = Files.readString(Path.of("../../docs/hashes.md"));
    String section = page.substring(page.indexOf("## `json`")).split("\n## ", -1)[0];
    var vectors = Pattern.compile("\\| `(.+)` \\| `([0-9a-f]{32})` \\|").matcher(section).results();

    assertThat(vectors.toList())
        .hasSizeGreaterThan(20)
        .allSatisfy(
            vector ->
                assertThat(app.create(vector.group(1).getBytes(UTF_8)).hash())
                    .as(vector.group(1))
                    .hasToString(vector.group(2)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "[]|03b5183bef7720359e01ce30b6b88526",
        "[[],{},null,\"a\",1,1,2,1]|b8f21918c0031e40a4b409bd33a445cb",
        "{\"a\":1,\"b\":[true]}|972519472b65bff06f32482334b23878"
      })
  void theHashOfDiskFormat7IsStillKnown(String document, String hash) {
    assertThat(Format7Hash.of(app.create(document.getBytes(UTF_8)))).hasToString(hash);
  }

  /**
   * Subtracts neighbouring powers of the former base from each other until a difference is zero.
   */
  @Test
  void arraysThatAreMadeToCollideHaveDifferentHashes() {
    record Sum(long value, Map<Integer, Integer> signs) {}
    int size = 4_096;
    var sums = new ArrayList<Sum>();
    long power = 1;
    for (int i = size - 1; i >= 0; i--, power = FormerHash.multiplyAdd(power, FormerHash.BASE, 0)) {
      sums.add(new Sum(power, Map.of(i, 1)));
    }
    for (sums.sort(comparingLong(Sum::value));
        sums.get(0).value() != 0;
        sums.sort(comparingLong(Sum::value))) {
      var differences = new ArrayList<Sum>();
      for (int i = 0; i < sums.size(); i += 2) {
        var signs = new HashMap<>(sums.get(i + 1).signs());
        sums.get(i).signs().forEach((index, sign) -> signs.put(index, -sign));
        differences.add(new Sum(sums.get(i + 1).value() - sums.get(i).value(), signs));
      }
      sums = differences;
    }
    var arrays = new int[2][size];
    sums.get(0).signs().forEach((index, sign) -> arrays[sign > 0 ? 0 : 1][index] = 1);

    assertThat(app.create(Arrays.toString(arrays[0]).getBytes(UTF_8)).hash())
        .isNotEqualTo(app.create(Arrays.toString(arrays[1]).getBytes(UTF_8)).hash());
  }

  @Test
  void copiesCountAsTheMemoryThatTheyTakeAfterARestore() {
    var state = (SizedState) app.create("{\"a\":[0,0,0,0]}".getBytes(UTF_8));
    String copies =
        IntStream.range(0, 12)
            .mapToObj(i -> "{\"op\":\"copy\",\"from\":\"\",\"path\":\"/c" + i + "\"}")
            .collect(joining(",", "[", "]"));
    long before = state.memoryBytes();
    long bound = state.growthBound(copies.getBytes(UTF_8), before);

    assertThat(state.apply(copies.getBytes(UTF_8), 1)).isEmpty();

    assertThat(state.memoryBytes())
        .isBetween(before << 12, before + bound)
        .isEqualTo(((SizedState) app.restore(state.toJson())).memoryBytes());
  }

  /** Parsed, these patches take over 300 MB. */
  @Test
  void aHeldPatchTakesLittleMoreMemoryThanItsText() {
    String zeros = "[" + "0,".repeat(50_000) + "0]";
    State state = app.create(zeros.getBytes(UTF_8));
    byte[] patch = ("[{\"op\":\"test\",\"path\":\"\",\"value\":" + zeros + "}]").getBytes(UTF_8);
    long before = liveBytes();

    var holds = IntStream.range(0, 40).mapToObj(i -> (Hold) state.hold(patch)).toList();

    assertThat(liveBytes() - before).isLessThan(100 << 20);
    holds.forEach(hold -> hold.apply(1));
  }

  private static long liveBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  @Test
  void equalDocumentsHaveOneText() {
    State state = create("{'b': [1.0, -0, 1e2, 0.50, 1e21], 'a': '\\u0041\\/'}");
    assertThat(state.toJson()).isEqualTo(bytes("{'a':'A/','b':[1,0,100,0.5,1.0E21]}"));
    assertThat(apply(state, "{'op': 'test', 'path': '/b/2', 'value': 100.0}")).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'op': 'add', 'path': '/a', 'value': 1e999}",
        "{'op': 'add', 'path': '/a', 'value': 9007199254740993}",
        "{'op': 'add', 'path': '/a', 'value': '\\ud800'}",
        "{'op': 'add', 'path': '/\\ud800', 'value': 1}",
        "{'op': 'add', 'path': '/a', 'value': {'x': 1, 'x': 2}}",
        "{'op': 'add', 'path': '/a', 'value': 1, 'op': 'remove'}",
        "{'op': 'add', 'path': 'a', 'value': 1}",
        "{'op': 'add', 'path': '/~2', 'value': 1}",
        "{'op': 'move', 'from': '/a', 'path': '/a/b'}",
        "{'op': 'remove', 'path': ''}",
        "{'op': 'remove', 'path': ['/a']}",
        "7"
      })
  void whatReadersWouldDisagreeOnIsMalformed(String op) {
    assertThatThrownBy(() -> app.validate(bytes("[" + op + "]")))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void aFailedTestUndoesTheOperationsBeforeIt() {
    State state = create("{'a': 1}");
    String patch =
        "{'op': 'add', 'path': '/b', 'value': 2}, {'op': 'test', 'path': '/a', 'value': 2}";

    assertThat(apply(state, patch)).isEqualTo("test_failed");
    assertThat(state.toJson()).isEqualTo(bytes("{'a':1}"));
  }

  @Test
  void aDocumentThatDoublesIsSoonFull() {
    String doubling = "{'op': 'copy', 'from': '', 'path': '/0'}";
    assertThat(apply(create("[1]"), String.join(",", Collections.nCopies(60, doubling))))
        .isEqualTo("full");
  }

  @Test
  void theDeepestDocumentAndTheLongestNameCanBeRestored() {
    State state = create("{'a':" + "[".repeat(63) + "]".repeat(63) + "}");
    String name = "n".repeat(200_000);

    assertThat(apply(state, "{'op': 'copy', 'from': '/a', 'path': '/a/0'}")).isEqualTo("too_deep");
    assertThat(apply(state, "{'op': 'copy', 'from': '/a', 'path': '/" + name + "'}"))
        .isEqualTo("ok");
    assertThat(app.restore(state.toJson()).hash()).isEqualTo(state.hash());
  }

  @ParameterizedTest
  @CsvSource({
    "replace, /o/x,   replace, /o/y,   ok",
    "add,     /o/new, add,     /o/ne,  ok",
    "replace, /l/0,   replace, /l/1,   ok",
    "test,    /o/x,   test,    /o/x,   ok",
    "test,    /o/x,   replace, /o/x,   held",
    "replace, /o/x,   test,    /o/x,   held",
    "replace, /o/x,   remove,  /o,     held",
    "replace, /o,     replace, /o/x,   held",
    "add,     /o/new, remove,  /o/new, held",
    "replace, /l/1,   remove,  /l/0,   held",
    "add,     /l/-,   replace, /l/2,   held",
    "replace, /o/x,   remove,  /gone,  missing",
    "test,    /l/1,   replace, /l/01,  missing",
  })
  void aHoldStopsOnlyWhatTouchesItsPlaces(
      String heldOp, String heldPath, String op, String path, String outcome) {
    State state = create("{'o': {'x': 1, 'y': 1}, 'l': [1, 1]}");
    String form = "{'op': '%s', 'path': '%s', 'value': 1}";
    Hold hold = hold(state, form.formatted(heldOp, heldPath));

    assertThat(apply(state, form.formatted(op, path))).isEqualTo(outcome);
    hold.apply(2);
  }

  @Test
  void aHoldKeepsTheRoomThatItNeedsOnItsWayAndFreesNoneEarly() {
    String third = "x".repeat(Document.MAX_SIZE / 3 - 1_000);
    State state = create("{'big': '" + third + "', 'old': '" + third + "'}");
    String copy = "{'op': 'copy', 'from': '/big', 'path': '/%s'}";

    Hold passing = hold(state, copy.formatted("t") + ", {'op': 'remove', 'path': '/t'}");
    assertThat(apply(state, copy.formatted("a"))).isEqualTo("held");
    passing.apply(1);
    assertThat(apply(state, copy.formatted("a"))).isEqualTo("ok");
    assertThat(apply(state, copy.formatted("b"))).isEqualTo("full");

    Hold freeing = hold(state, "{'op': 'remove', 'path': '/old'}");
    assertThat(apply(state, copy.formatted("b"))).isEqualTo("held");
    freeing.apply(3);
    assertThat(apply(state, copy.formatted("b"))).isEqualTo("ok");
  }

  private State create(String json) {
    return app.create(bytes(json));
  }

  private static Hold hold(State state, String ops) {
    return (Hold) state.hold(bytes("[" + ops + "]"));
  }

  private static String apply(State state, String ops) {
    return state.apply(bytes("[" + ops + "]"), 1).map(Rejection::reason).orElse("ok");
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
