package tessera.board.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.archive.Entry;
import tessera.berthplan.BerthPlanApp;

/** Tests that a state is never given unless it has the hash that was recorded for it. */
final class ReplayTest {
  private static final byte[] EMPTY = "{}".getBytes(UTF_8);
  private static final byte[] PATCH = "[{\"op\":\"equip\",\"addBerths\":[\"B1\"]}]".getBytes(UTF_8);

  private final BerthPlanApp app = new BerthPlanApp();
  private final StateHash before = app.create(EMPTY).hash();
  private final StateHash after = app.create("{\"berths\":[\"B1\"]}".getBytes(UTF_8)).hash();

  @Test
  void aSoundHistoryGivesItsState() {
    assertThat(replay(Base.of(before, 0, 0, EMPTY), after))
        .hasFieldOrPropertyWithValue(
            "stateJson", "{\"berths\":[\"B1\"],\"cranes\":[],\"calls\":{}}".getBytes(UTF_8));
  }

  @Test
  void anEditWithAnotherHashGivesNone() {
    assertThat(replay(Base.of(before, 0, 0, EMPTY), before)).isNull();
  }

  @Test
  void aBaseWithAnotherHashGivesNone() {
    assertThat(replay(Base.of(after, 0, 0, EMPTY), after)).isNull();
  }

  @Test
  void aBaseThatCannotBeUnpackedGivesNone() {
    assertThat(replay(new Base(before, 0, 0, 2, PATCH), after)).isNull();
  }

  private Answer.@Nullable Past replay(Base base, StateHash recorded) {
    var edit = new Event.Edit("b", 1, recorded, 1, "s", "c", 1, PATCH, List.of(), 5);
    Entry entry = ArchivedEdit.toEntry(1, edit, base.toBytes());
    var replay = new Replay("b", app, Base.fromBytes(ArchivedEdit.baseOf(entry)), it -> it);
    replay.visit(List.of(entry));
    return replay.result(1);
  }
}
