package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.app.Change;
import tessera.app.ConflictException;
import tessera.app.ReusedNames;
import tessera.app.State;

final class PlanMergeTest {
  private static final int STEP_BYTES = 1 << 18;
  private static final String RENUMBER =
      "{'op':'equip','ifBerths':['1','2','3'],'removeBerths':['1','2','3']},"
          + "{'op':'equip','ifBerths':['1','2','3'],'addBerths':['2','3'],'removeBerths':['2','3']},"
          + "{'op':'equip','addBerths':['2','3','4']}";

  private final BerthPlanApp app = new BerthPlanApp();
  private long seq;

  @ParameterizedTest
  @ValueSource(ints = {300, STEP_BYTES})
  void anApplyFailsBeforeItsFirstStepOrKeepsAllOfAColleaguesWork(int stepBytes) {
    int applied = 0;
    for (int seed = 0; seed < 3_000; seed++) {
      var random = new Random(new Random(seed).nextLong());
      State board = editAtRandom(quay(), random, 12);
      byte[] from = board.toJson();
      byte[] to = editAtRandom(app.restore(from), random, 4).toJson();
      byte[] present = editAtRandom(board, random, 3).toJson();
      Change change;
      try {
        change = app.merge(from, to, present, stepBytes);
      } catch (ConflictException e) {
        continue;
      }
      applied++;

      change.steps().forEach(step -> assertThat(board.apply(step, ++seq)).isEmpty());

      for (int i = 0; i < 12; i++) {
        String id = "c" + i;
        String old = callsOf(from).get(id);
        boolean isTheirs = !String.valueOf(old).equals(String.valueOf(callsOf(present).get(id)));
        assertThat(callsOf(board.toJson()).get(id))
            .as("seed %d", seed)
            .isEqualTo(callsOf(isTheirs ? present : to).get(id));
      }
    }
    assertThat(applied).isBetween(1_000, 2_900);
  }

  @Test
  void twoEditsOfOneCallAreUndoneInTurn() {
    State board = edit(quay(), book("a", "1", 0));
    byte[] first = board.toJson();
    byte[] second = edit(board, "{'op':'amend','id':'a','set':{'berth':'2'}}").toJson();
    byte[] third = edit(board, "{'op':'amend','id':'a','set':{'note':'x'}}").toJson();

    assertThatThrownBy(() -> merge(second, first, board)).hasMessage("edit 3 has changed call 'a'");
    merge(third, second, board);
    merge(second, first, board);

    assertThat(callsOf(board.toJson())).isEqualTo(callsOf(first));
  }

  @Test
  void aRenumberingPutsNoColleaguesShipOnAnotherBerth() {
    byte[] from = quay().toJson();
    byte[] renumbered = edit(quay(), RENUMBER).toJson();
    State booked = edit(quay(), book("middle", "2", 0));
    State bookedAfter =
        edit(
            edit(quay(), RENUMBER), "{'op':'equip','ifBerths':['2','3','4']}," + book("m", "3", 0));

    assertThatThrownBy(() -> merge(from, renumbered, booked)).hasMessageContaining("'middle'");
    assertThatThrownBy(() -> merge(renumbered, from, bookedAfter)).hasMessageContaining("'m'");
    assertThatThrownBy(() -> merge(from, booked.toJson(), edit(quay(), RENUMBER)))
        .hasMessageContaining("'middle'");
    byte[] step = app.diff(from, renumbered, STEP_BYTES).get(0);
    assertThat(booked.apply(step, ++seq).orElseThrow().reason()).isEqualTo("unequipped");
    assertThat(merge(from, renumbered, quay()).toJson()).isEqualTo(renumbered);
  }

  @Test
  void berthsThatTwoPlannersAppendAreBothKept() {
    byte[] ours = edit(quay(), "{'op':'equip','addBerths':['4'],'removeBerths':['1']}").toJson();
    State board = edit(quay(), "{'op':'equip','addBerths':['5']}");

    assertThat(new String(merge(quay().toJson(), ours, board).toJson(), UTF_8))
        .contains("[\"2\",\"3\",\"5\",\"4\"]");
  }

  @Test
  void aChangeKnowsWhichMovesItHalves() {
    byte[] with = edit(quay(), book("a", "1", 0)).toJson();
    Change booking = app.overwrite(quay().toJson(), with, STEP_BYTES);
    Change cancelling = app.overwrite(with, quay().toJson(), STEP_BYTES);
    byte[] away = bytes("[{'op':'cancel','id':'a'}]");
    byte[] here = bytes("[" + book("a", "1", 0) + "]");

    assertThat(booking.harmTo(away, false)).containsValue(Change.Harm.DOUBLES);
    assertThat(booking.harmTo(here, false)).containsValue(Change.Harm.NONE);
    assertThat(booking.harmTo(here, true)).containsValue(Change.Harm.DOUBLES);
    assertThat(cancelling.harmTo(here, false)).containsValue(Change.Harm.LOSES);
    assertThat(cancelling.harmTo(away, true)).containsValue(Change.Harm.LOSES);
  }

  @Test
  void aMoveIsKnownByAnExchangedVesselAndByItsEquipment() {
    String plan =
        "{'berths':['1'],'cranes':[%s],'calls':{'a':{'id':'a','vessel':'%s','berth':'1','start':0,'end':1}}}";
    byte[] present = app.create(bytes(plan.formatted("", "Borealis"))).toJson();
    Change old = app.overwrite(present, bytes(plan.formatted("'C1'", "Aurora")), STEP_BYTES);

    assertThat(old.harmTo(bytes("[{'op':'amend','id':'a','set':{'vessel':'Borealis'}}]"), false))
        .containsValues(Change.Harm.DOUBLES, Change.Harm.LOSES);
    assertThat(old.harmTo(bytes("[" + book("a", "1", 0) + "]"), false))
        .containsValue(Change.Harm.LOSES);
    assertThat(old.harmTo(bytes("[{'op':'equip','removeCranes':['C1']}]"), false))
        .containsEntry("crane 'C1'", Change.Harm.DOUBLES);
  }

  @Test
  void aShipIsFollowedToANewIdAndIsNotTakenForAnEarlierOneOfItsId() {
    String ship = "{'op':'book','call':{'id':'%s','vessel':'%s','berth':'1','start':%d,'end':%d}}";
    String cancel = "{'op':'cancel','id':'%s'}";
    String aurora = ship.formatted("x", "Aurora", 0, 5);
    String x = cancel.formatted("x");
    String y = cancel.formatted("y");

    assertThat(harmOfMove(aurora, 3, aurora, x + "," + ship.formatted("y", "Aurora", 50, 55), y))
        .containsExactly(Change.Harm.DOUBLES);
    assertThat(harmOfMove(aurora, 4, aurora, x, ship.formatted("y", "AURORA", 1, 6), y))
        .containsExactly(Change.Harm.DOUBLES);
    assertThat(harmOfMove(aurora, 2, ship.formatted("x", "MSC Aurora", 0, 5), x))
        .containsExactly(Change.Harm.DOUBLES);
    assertThat(harmOfMove(aurora, 2, ship.formatted("y", "Aurora", 700, 705), y)).isEmpty();
    assertThat(harmOfMove(aurora, 2, ship.formatted("x", "Borealis", 0, 5), x, aurora, x))
        .isEmpty();
  }

  private Collection<Change.Harm> harmOfMove(String booking, int moveSeq, String... history) {
    Change change = app.overwrite(quay().toJson(), edit(quay(), booking).toJson(), STEP_BYTES);
    Change.Trail trail = change.trail().orElseThrow();
    for (int i = 0; i < history.length; i++) {
      trail.add(i + 1, bytes("[" + history[i] + "]"));
    }
    return trail.harmTo(moveSeq, bytes("[" + history[moveSeq - 1] + "]")).values();
  }

  @Test
  void aSecondRenumberingIsSeenInTheListOrInTheHistory() {
    String guard = "{'op':'equip','ifBerths':['2','3','4']";
    byte[] from = edit(quay(), RENUMBER).toJson();
    byte[] to = edit(edit(quay(), RENUMBER), guard + "}," + book("a", "2", 0)).toJson();
    String longer = guard + ",'removeBerths':['2','3','4'],'addBerths':['2','3','4','5']}";
    String swap = guard + ",'removeBerths':['2','3','4'],'addBerths':['2','3','4']}";

    assertThatThrownBy(() -> merge(from, to, edit(edit(quay(), RENUMBER), longer)))
        .isInstanceOf(ConflictException.class);
    assertThat(app.merge(from, to, from, STEP_BYTES).shiftIn(bytes("[" + swap + "]"), false))
        .isPresent();
  }

  private State merge(byte[] from, byte[] to, State board) {
    for (byte[] step : app.merge(from, to, board.toJson(), STEP_BYTES).steps()) {
      assertThat(board.apply(step, ++seq)).isEmpty();
    }
    return board;
  }

  private State quay() {
    State state = app.create(bytes("{'berths':['1','2','3']}"));
    ((ReusedNames) state).recordReusedNames();
    return state;
  }

  private State edit(State state, String ops) {
    assertThat(state.apply(bytes("[" + ops + "]"), ++seq)).isEmpty();
    return state;
  }

  private State editAtRandom(State state, Random random, int edits) {
    for (int i = 0; i < edits; i++) {
      String id = "c" + random.nextInt(12);
      String berth = "" + (1 + random.nextInt(3));
      String op =
          switch (random.nextInt(4)) {
            case 0 -> "{'op':'cancel','id':'%s'}".formatted(id);
            case 1 -> "{'op':'amend','id':'%s','set':{'berth':'%s'}}".formatted(id, berth);
            default -> book(id, berth, random.nextInt(5));
          };
      var unused = state.apply(bytes("[" + op + "]"), ++seq);
    }
    return state;
  }

  private static Map<String, String> callsOf(byte[] stateJson) {
    var calls = new HashMap<String, String>();
    for (Call call : Parser.plan(stateJson, "state", true).calls()) {
      calls.put(call.id().toString(), call.withVersion(0).toString());
    }
    return calls;
  }

  private static String book(String id, String berth, int start) {
    return "{'op':'book','call':{'id':'%s','berth':'%s','start':%d,'end':%d}}"
        .formatted(id, berth, start, start + 1);
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
