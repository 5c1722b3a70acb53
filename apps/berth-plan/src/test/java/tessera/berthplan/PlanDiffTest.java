package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.app.BadInputException;
import tessera.app.ReusedNames;
import tessera.app.SearchingApp;
import tessera.app.State;

final class PlanDiffTest {
  private static final String PLAN =
      "{'berths':['B1','B2'],'calls':{"
          + "'a':{'id':'a','vessel':'Aurora','berth':'B1','start':0,'end':5,'fields':{'IMO':'93'}},"
          + "'b':{'id':'b','vessel':'Borealis','berth':'B2','start':0,'end':5}}}";

  private final BerthPlanApp app = new BerthPlanApp();

  @ParameterizedTest
  @ValueSource(ints = {500, 1 << 18})
  void theStepsLeadFromAnyPlanToAnyOther(int maxBytes) {
    var random = new Random(maxBytes);
    for (int round = 0; round < 2_000; round++) {
      State state = app.create(anyPlan(random));
      ((ReusedNames) state).recordReusedNames();
      byte[] to = anyPlan(random);

      List<byte[]> steps = app.diff(state.toJson(), to, maxBytes);

      long seq = 0;
      for (byte[] step : steps) {
        assertThat(step.length).isLessThanOrEqualTo(maxBytes);
        assertThat(state.apply(step, ++seq)).as(new String(step, UTF_8)).isEmpty();
      }
      assertThat(contentOf(state)).isEqualTo(contentOf(app.create(to)));
      assertThat(app.diff(state.toJson(), to, maxBytes)).isEmpty();
      assertThat(maxBytes == 500 || steps.size() <= 1).isTrue();
    }
  }

  @Test
  void aColleaguesOtherChangeSurvivesAndARivalOneIsNoticed() {
    State state = app.create(bytes(PLAN));
    byte[] step = app.diff(state.toJson(), bytes(PLAN.replace("Aurora", "Vega")), 1_000).get(0);
    State rival = app.create(bytes(PLAN));

    assertThat(
            state.apply(bytes("[{'op':'cancel','id':'b'},{'op':'equip','addBerths':['B3']}]"), 1))
        .isEmpty();
    assertThat(rival.apply(bytes("[{'op':'amend','id':'a','set':{'note':'x'}}]"), 1)).isEmpty();

    assertThat(state.apply(step, 2)).isEmpty();
    assertThat(rival.apply(step, 2).orElseThrow().reason()).isEqualTo("changed");
  }

  @Test
  void anInvalidPlanIsRefusedWithItsCalls() {
    byte[] overlapping = bytes(PLAN.replace("'berth':'B2'", "'berth':'B1'"));

    assertThatThrownBy(() -> app.diff(app.create(bytes(PLAN)).toJson(), overlapping, 1_000))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("'a'", "'b'");
  }

  @Test
  void aFieldWhoseNameHasAColonIsFound() {
    State state = app.create(bytes(PLAN.replace("IMO", "edi:ref")));

    assertThat(app.find(state, new SearchingApp.Search("", "edi", "ref:93"), 9)).hasSize(1);
    assertThat(app.find(state, new SearchingApp.Search("", "edi", "93"), 9)).isEmpty();
  }

  @Test
  void callsAreFoundByVesselOrField() {
    State state = app.create(bytes(PLAN));
    var aurora = new SearchingApp.Search("aUr", "", "");

    assertThat(app.find(state, aurora, 9)).extracting("item").containsExactly("a");
    assertThat(app.find(state, new SearchingApp.Search("", "IMO", "93"), 9)).hasSize(1);
    assertThat(app.find(state, new SearchingApp.Search("", "IMO", "9"), 9)).isEmpty();
    assertThat(
            app.mayAddMatch(bytes("[{'op':'amend','id':'b','set':{'vessel':'Aurora'}}]"), aurora))
        .isTrue();
    assertThat(app.mayAddMatch(bytes("[{'op':'amend','id':'b','set':{'note':'Aurora'}}]"), aurora))
        .isFalse();
  }

  private static String contentOf(State state) {
    return new String(state.toJson(), UTF_8)
        .replaceAll(",\"version\":\\d+|,\"reusedBerths\":\\[.*?]", "");
  }

  private static byte[] anyPlan(Random random) {
    var berths = new ArrayList<>(List.of("'B1'", "'B2'", "'B3'", "'B4'"));
    Collections.shuffle(berths, random);
    berths.subList(0, random.nextInt(3)).clear();
    var hours = new ArrayList<>(List.of(0, 1, 2, 3, 4, 5));
    Collections.shuffle(hours, new Random(random.nextInt(2)));
    var calls = new StringJoiner(",");
    for (int id = random.nextInt(2); id < hours.size(); id += 1 + random.nextInt(2)) {
      calls.add(
          "'c%d':{'id':'c%1$d','berth':%s,'cranes':[%s],'start':%d,'end':%d,'fields':{%s}}"
              .formatted(
                  id,
                  berths.get(random.nextInt(berths.size())),
                  random.nextInt(4) == 0 ? "'C1'" : "",
                  hours.get(id),
                  hours.get(id) + 1,
                  random.nextInt(4) == 0 ? "'IMO':'1'" : ""));
    }
    return bytes(
        "{'berths':%s,'cranes':['C1'],'calls':{%s},'timeZone':'%s','reusedBerths':[%s]}"
            .formatted(
                berths,
                calls,
                random.nextBoolean() ? "" : "UTC",
                random.nextBoolean() ? "" : berths.get(0)));
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
