package tessera.jsondoc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.app.Change;
import tessera.app.ConflictException;
import tessera.app.State;

final class DocumentMergeTest {
  private static final int STEP_BYTES = 1 << 18;

  private final JsonApp app = new JsonApp();

  /** An element with an identity, which the document does not show. */
  private record Cell(int id, int value) {}

  /** An array of few values, edited at random beside the document that holds it. */
  private final class Week {
    final Random random;
    final List<Cell> cells = new ArrayList<>();
    final State state;
    int lastId;

    Week(Random random) {
      this.random = random;
      for (int i = 0; i < 7; i++) {
        cells.add(new Cell(++lastId, random.nextInt(2)));
      }
      state = app.create(jsonOf(cells));
    }

    byte[] edit(int kinds) {
      int at = random.nextInt(cells.size());
      int kind = random.nextInt(kinds);
      String op;
      if (kind == 0) {
        cells.set(at, new Cell(cells.get(at).id(), (cells.get(at).value() + 1) % 3));
        op = "'replace','path':'/w/%d','value':%d".formatted(at, cells.get(at).value());
      } else if (kind == 1) {
        cells.add(at, new Cell(++lastId, random.nextInt(2)));
        op = "'add','path':'/w/%d','value':%d".formatted(at, cells.get(at).value());
      } else if (kind == 2) {
        cells.remove(at);
        op = "'remove','path':'/w/%d'".formatted(at);
      } else {
        cells.add(cells.remove(at));
        op = "'move','from':'/w/%d','path':'/w/-'".formatted(at);
      }
      byte[] patch = bytes("[{'op':" + op + "}]");
      assertThat(state.apply(patch, 1)).isEmpty();
      return patch;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void anUndoInAnArrayFailsOrKeepsEachOfAColleaguesValuesInItsPlace(int kinds) {
    int undone = 0;
    for (int seed = 0; seed < 5_000; seed++) {
      var week = new Week(new Random(new Random(seed).nextLong()));
      List<Cell> before = List.copyOf(week.cells);
      byte[] own = week.edit(kinds);
      List<Cell> after = List.copyOf(week.cells);
      List<byte[]> later = List.of(week.edit(kinds), week.edit(kinds));
      if (app.diff(jsonOf(after), week.state.toJson(), STEP_BYTES).isEmpty()
          || app.diff(jsonOf(after), jsonOf(before), STEP_BYTES).isEmpty()) {
        continue;
      }

      Optional<Change> undo = undoing(jsonOf(after), jsonOf(before), week.state, own, later);

      if (undo.isPresent()) {
        undone++;
        assertThat(week.state.apply(undo.get().steps().get(0), 2)).isEmpty();
        assertThat(new String(week.state.toJson(), UTF_8))
            .as("seed %d: %s, %s, %s", seed, before, after, week.cells)
            .isEqualTo(new String(jsonOf(undone(before, after, week.cells)), UTF_8));
      }
    }
    assertThat(undone).isGreaterThan(kinds == 1 ? 3_000 : 500);
  }

  private Optional<Change> undoing(
      byte[] from, byte[] to, State present, byte[] own, List<byte[]> later) {
    try {
      return Optional.of(app.merge(from, to, present.toJson(), STEP_BYTES))
          .filter(change -> change.shiftIn(own, true).isEmpty())
          .filter(change -> later.stream().allMatch(it -> change.shiftIn(it, false).isEmpty()));
    } catch (ConflictException e) {
      return Optional.empty();
    }
  }

  /** Takes one edit back by the elements' identities. */
  private static List<Cell> undone(List<Cell> before, List<Cell> after, List<Cell> present) {
    var cells = new ArrayList<>(present);
    int at = 0;
    while (at < Math.min(before.size(), after.size()) && before.get(at).equals(after.get(at))) {
      at++;
    }
    if (after.size() > before.size()) {
      cells.remove(indexOf(cells, after.get(at)));
    } else if (after.size() < before.size()) {
      cells.add(at == 0 ? 0 : indexOf(cells, before.get(at - 1)) + 1, before.get(at));
    } else {
      assertThat(after.get(at).id()).as("only a replacement").isEqualTo(before.get(at).id());
      cells.set(indexOf(cells, after.get(at)), before.get(at));
    }
    return cells;
  }

  private static int indexOf(List<Cell> cells, Cell cell) {
    return cells.stream().map(Cell::id).toList().indexOf(cell.id());
  }

  private static byte[] jsonOf(List<Cell> cells) {
    return bytes(cells.stream().map(it -> "" + it.value()).collect(joining(",", "{'w':[", "]}")));
  }

  @Test
  void aMemberThatAColleagueHasAddedIsInTheWayAlsoAtTheLastMoment() {
    byte[] from = bytes("{'cards':{}}");
    byte[] to = bytes("{'cards':{'k':'Dredge'}}");
    byte[] taken = bytes("{'cards':{'k':'Paint'}}");

    assertThatThrownBy(() -> app.merge(from, to, taken, STEP_BYTES))
        .hasMessage("\"/cards/k\" has been added since");
    Change change = app.merge(from, to, from, STEP_BYTES);
    assertThat(change.isGuarded()).isTrue();
    assertThat(app.create(taken).apply(change.steps().get(0), 1)).isPresent();
  }

  @Test
  void aMemberOfAnObjectThatIsTooLargeToTestNeedsAGuardOfTheWholeBoard() {
    String large = "{'a':'" + "x".repeat(20_000) + "'%s}";
    byte[] from = bytes(large.formatted(""));

    assertThat(app.merge(from, bytes(large.formatted(",'b':1")), from, STEP_BYTES).isGuarded())
        .isFalse();
  }

  @Test
  void aChangeLandsOnNoShipThatHasTakenAnothersPlace() {
    String ships = "[{'vessel':'%s','cleared':%s}]";
    byte[] from = bytes(ships.formatted("Borealis", true));
    byte[] to = bytes(ships.formatted("Borealis", false));
    String slot = "{'b5':{'vessel':'%s','cleared':%s}}";
    byte[] taken = bytes(slot.formatted("Aurora", true));
    Change change =
        app.merge(
            bytes(slot.formatted("Borealis", true)),
            bytes(slot.formatted("Borealis", false)),
            taken,
            STEP_BYTES);

    assertThatThrownBy(
            () -> app.merge(from, to, bytes(ships.formatted("Aurora", true)), STEP_BYTES))
        .hasMessage("\"/0\" has been changed since");
    assertThat(change.shiftIn(bytes("[{'op':'replace','path':'/b5','value':{}}]"), false))
        .isPresent();
    assertThat(change.shiftIn(bytes("[{'op':'add','path':'/b5/eta','value':1}]"), false)).isEmpty();
  }

  @Test
  void aChangeLandsOnNoObjectThatADiffHasPutUnderItsKey() {
    String quay = "{'b1':{'vessel':'%s','cleared':%s},'b2':{'vessel':'%s','cleared':true}}";
    byte[] from = bytes(quay.formatted("Borealis", true, "Aurora"));
    byte[] uncleared = bytes(quay.formatted("Borealis", false, "Aurora"));

    for (byte[] shifted :
        List.of(
            bytes(quay.formatted("Aurora", true, "Borealis")),
            bytes(quay.formatted("Carina", true, "Borealis")),
            bytes(quay.formatted("Aurora", true, "Carina")))) {
      assertThatThrownBy(() -> app.merge(from, uncleared, shifted, STEP_BYTES))
          .hasMessageStartingWith("\"/b1\" has been exchanged");
      assertThatThrownBy(() -> app.merge(from, shifted, uncleared, STEP_BYTES))
          .hasMessageStartingWith("\"/b1\" has been exchanged");
    }
    byte[] renamed = bytes(quay.formatted("MS Borealis", true, "Aurora"));
    assertThat(app.merge(from, uncleared, renamed, STEP_BYTES).steps()).hasSize(1);
  }

  @Test
  void norIfTheDocumentNamesThatObjectElsewhereToo() {
    String port =
        "{'agents':[{'vessel':'Aurora'},{'vessel':'Borealis'}],"
            + "'quay':{'b1':{'vessel':'%s','cleared':%s},'b2':{'vessel':'%s','cleared':true}}}";
    byte[] from = bytes(port.formatted("Borealis", true, "Aurora"));
    byte[] uncleared = bytes(port.formatted("Borealis", false, "Aurora"));
    byte[] shifted = bytes(port.formatted("Aurora", true, "Borealis"));

    assertThatThrownBy(() -> app.merge(from, uncleared, shifted, STEP_BYTES))
        .hasMessageStartingWith("\"/quay/b1\" has been exchanged");
    assertThatThrownBy(() -> app.merge(from, shifted, uncleared, STEP_BYTES))
        .hasMessageStartingWith("\"/quay/b1\" has been exchanged");
  }

  @Test
  void aUniqueValueThatHasStayedIsChangedAlthoughTwoStatusesHaveSwapped() {
    String cranes = "{'c1':{'state':'%s','driver':'%s'},'c2':{'state':'%s','driver':'Bo'}}";
    byte[] from = bytes(cranes.formatted("busy", "Cy", "idle"));
    byte[] relieved = bytes(cranes.formatted("busy", "Ann", "idle"));
    byte[] swapped = bytes(cranes.formatted("idle", "Cy", "busy"));

    assertThat(app.merge(from, relieved, swapped, STEP_BYTES).steps()).hasSize(1);
    assertThat(app.merge(from, swapped, relieved, STEP_BYTES).steps()).hasSize(1);
  }

  @Test
  void anElementIsNotAppendedTwice() {
    assertThatThrownBy(
            () -> app.merge(bytes("['a']"), bytes("['a','b']"), bytes("['a','b']"), STEP_BYTES))
        .isInstanceOf(ConflictException.class);
  }

  @Test
  void aWriteWhereAMoveHasWrittenIsHarmButOneWithinWhatItBroughtIsNot() {
    byte[] present = bytes("{'ships':{'a':{'eta':1}},'queue':[1]}");
    byte[] brought = bytes("[{'op':'add','path':'/ships/a','value':{'eta':1}}]");
    byte[] taken = bytes("[{'op':'remove','path':'/queue/0'}]");
    Change retiming =
        app.overwrite(present, bytes("{'ships':{'a':{'eta':2}},'queue':[1]}"), STEP_BYTES);
    Change old = app.overwrite(present, bytes("{'ships':{},'queue':[1,2]}"), STEP_BYTES);

    assertThat(retiming.harmTo(brought, false)).isEmpty();
    assertThat(retiming.harmTo(taken, false)).isEmpty();
    assertThat(old.harmTo(brought, false)).containsOnlyKeys("\"/ships/a\"");
    assertThat(old.harmTo(taken, false)).containsOnlyKeys("\"/queue/0\"");
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
