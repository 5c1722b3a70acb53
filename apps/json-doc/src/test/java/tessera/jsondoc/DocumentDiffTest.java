package tessera.jsondoc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.app.DiffTooLargeException;
import tessera.app.SearchingApp;
import tessera.app.State;

final class DocumentDiffTest {
  private final JsonApp app = new JsonApp();

  @ParameterizedTest
  @ValueSource(ints = {200, 1 << 18})
  void theStepsLeadFromAnyDocumentToAnyOther(int maxBytes) {
    var random = new Random(maxBytes);
    for (int round = 0; round < 3_000; round++) {
      String from = anyValue(random, 4);
      String to = anyValue(random, 4);
      State state = app.create(bytes(from));

      List<byte[]> steps = app.diff(bytes(from), bytes(to), maxBytes);

      for (byte[] step : steps) {
        assertThat(step.length).isLessThanOrEqualTo(maxBytes);
        assertThat(state.apply(step, 1)).as("%s to %s", from, to).isEmpty();
      }
      assertThat(state.toJson()).isEqualTo(app.create(bytes(to)).toJson());
      assertThat(app.diff(state.toJson(), bytes(to), maxBytes)).isEmpty();
      assertThat(maxBytes == 200 || steps.size() <= 1).isTrue();
    }
  }

  @Test
  void aColleaguesOtherChangeSurvivesAndARivalOneIsNoticed() {
    byte[] step = app.diff(bytes("{'a':1,'b':1}"), bytes("{'a':2,'b':1}"), 1_000).get(0);
    State other = app.create(bytes("{'a':1,'b':5}"));

    assertThat(other.apply(step, 1)).isEmpty();
    assertThat(other.toJson()).isEqualTo(bytes("{'a':2,'b':5}"));
    assertThat(app.create(bytes("{'a':7,'b':1}")).apply(step, 1)).isPresent();
  }

  @Test
  void aNewMemberReplacesNoColleaguesOfThatName() {
    byte[] step = app.diff(bytes("{'a':1}"), bytes("{'a':1,'k':'Dredge'}"), 1_000).get(0);
    var other = (Document) app.create(bytes("{'a':2}"));
    var rival = (Document) app.create(bytes("{'a':1,'k':'Paint'}"));
    other.followFormat14(true);
    rival.followFormat14(true);

    assertThat(other.apply(step, 1)).isEmpty();
    assertThat(rival.apply(step, 1)).isPresent();
    rival.followFormat14(false);
    assertThat(rival.apply(step, 1)).isEmpty();
  }

  @Test
  void aChangeDoesNotLandOnAnElementThatHasMovedUp() {
    String from = "[{'id':1,'done':false},{'id':2,'done':false}]";
    byte[] step = app.diff(bytes(from), bytes(from.replaceFirst("false", "true")), 10_000).get(0);

    assertThat(app.create(bytes("[{'id':2,'done':false}]")).apply(step, 1)).isPresent();
  }

  @Test
  void aReplacementAmongEqualValuesShiftsNoOther() {
    byte[] step = app.diff(bytes("[0,0,1,0,0,0,0]"), bytes("[0,0,0,0,0,0,0]"), 10_000).get(0);
    State week = app.create(bytes("[0,0,1,0,0,4,0]"));

    assertThat(week.apply(step, 1)).isEmpty();
    assertThat(week.toJson()).isEqualTo(bytes("[0,0,0,0,0,4,0]"));
  }

  @Test
  void aLargeElementIsToldByItsScalars() {
    String east = "{'id':'east','open':%s,'calls':['" + "x".repeat(2_000) + "']}";
    String from = "[" + east.formatted(false) + "]";
    byte[] step = app.diff(bytes(from), bytes("[" + east.formatted(true) + "]"), 10_000).get(0);

    assertThat(app.create(bytes(from.replace("[{", "[{'id':'new','open':false},{"))).apply(step, 1))
        .isPresent();
  }

  @Test
  void aDiffThatRepeatsALongPathIsRefusedBeforeItFillsTheHeap() {
    String numbers = "[" + "7,".repeat(200_000) + "7]";
    byte[] large = bytes("{'" + "k".repeat(10_000) + "':" + numbers + "}");

    assertThatThrownBy(() -> app.diff(bytes("{}"), large, 1 << 18))
        .isInstanceOf(DiffTooLargeException.class);
    assertThatThrownBy(() -> app.diff(large, bytes("{}"), 1 << 18))
        .isInstanceOf(DiffTooLargeException.class);
    assertThat(app.diff(bytes("{}"), bytes("{'depths':" + numbers + "}"), 1 << 18)).isNotEmpty();
  }

  @Test
  void anAppendTouchesAnyElementOfItsArray() {
    byte[] patch = bytes("[{'op':'add','path':'/queue/-','value':{'id':1}}]");

    assertThat(
            Stream.of("/queue", "/queue/1", "/queue/1/id", "/queue/x", "/queues/1")
                .filter(it -> app.touches(it).test(patch)))
        .containsExactly("/queue", "/queue/1", "/queue/1/id");
  }

  @Test
  void anEditTouchesWhatIsAboveAndBelowItsPaths() {
    byte[] patch =
        bytes("[{'op':'test','path':'/t','value':1},{'op':'move','from':'/a/b','path':'/c'}]");

    assertThat(
            Stream.of("/a", "/a/b", "/a/b/x", "/c", "/t", "/a/bb", "/d")
                .filter(it -> app.touches(it).test(patch)))
        .containsExactly("/a", "/a/b", "/a/b/x", "/c");
  }

  @Test
  void aRemovalTouchesTheElementsThatItShifts() {
    byte[] patch =
        bytes("[{'op':'remove','path':'/a/1'},{'op':'replace','path':'/b/0','value':1}]");

    assertThat(
            Stream.of("/a/0", "/a/1", "/a/2/x", "/a/x", "/b/1")
                .filter(it -> app.touches(it).test(patch)))
        .containsExactly("/a/1", "/a/2/x");
  }

  @Test
  void objectsAreFoundByVesselOrMember() {
    State state =
        app.create(bytes("{'a/b':[{'vessel':'Aurora','IMO':93}],'z':{'vessel':'Borealis'}}"));

    assertThat(app.find(state, new SearchingApp.Search("aUr", "", ""), 9))
        .extracting("item")
        .containsExactly("/a~1b/0");
    assertThat(app.find(state, new SearchingApp.Search("", "IMO", "93"), 9)).hasSize(1);
    assertThat(app.find(state, new SearchingApp.Search("Bor", "IMO", "93"), 9)).isEmpty();
  }

  @Test
  void aMemberWhoseNameHasAColonIsFound() {
    State state = app.create(bytes("[{'edi:ref':'A17'},{'edi':'ref:A17'},{'edi':'A17'}]"));

    assertThat(app.find(state, new SearchingApp.Search("", "edi", "ref:A17"), 9))
        .extracting("item")
        .containsExactly("/0", "/1");
  }

  @Test
  void matchesBelowALongNameHaveShortAndDistinctNames() {
    String name = "x".repeat(10_000);
    State state = app.create(bytes("{'" + name + "':[{'vessel':'Aurora'},{'vessel':'Aurora'}]}"));

    assertThat(app.find(state, new SearchingApp.Search("aUr", "", ""), 9))
        .map(SearchingApp.Match::item)
        .hasSize(2)
        .doesNotHaveDuplicates()
        .allMatch(item -> item.length() < 200);
  }

  @Test
  void aHeldPatchMayAddAMatchWithoutBringingAWholeObject() {
    var search = new SearchingApp.Search("aUr", "IMO", "93");

    assertThat(
            List.of(
                "{'op':'replace','path':'/berth5/vessel','value':'Aurora'}",
                "{'op':'add','path':'/berth5/IMO','value':93}",
                "{'op':'copy','from':'/name','path':'/berth5/vessel'}",
                "{'op':'move','from':'/a','path':'/b'}"))
        .allMatch(op -> app.mayAddMatch(bytes("[" + op + "]"), search));
    assertThat(app.mayAddMatch(bytes("[{'op':'add','path':'/a/note','value':'Aurora'}]"), search))
        .isFalse();
  }

  private static String anyValue(Random random, int depth) {
    int kind = random.nextInt(depth == 0 ? 2 : 6);
    if (kind < 2) {
      return kind == 0 ? Integer.toString(random.nextInt(4)) : "'s" + random.nextInt(2) + "'";
    } else if (kind < 4) {
      return Stream.generate(() -> anyValue(random, depth - 1))
          .limit(random.nextInt(6))
          .collect(joining(",", "[", "]"));
    }
    return Stream.of("a", "b/~", "", "-")
        .filter(unused -> random.nextBoolean())
        .map(name -> "'" + name + "':" + anyValue(random, depth - 1))
        .collect(joining(",", "{", "}"));
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
