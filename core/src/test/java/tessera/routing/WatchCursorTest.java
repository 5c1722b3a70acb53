package tessera.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Event;
import tessera.app.StateHash;

class WatchCursorTest {
  private final WatchCursor cursor = new WatchCursor(OptionalLong.empty());

  @Test
  void whatTheNextMemberRepeatsIsDropped() {
    assertThat(news(snapshot(4, 1), edit(5, 1), view(2, 5))).hasSize(3);
    assertThat(cursor.after()).hasValue(5);

    Event next = view(3, 5);
    assertThat(news(snapshot(5, 1), edit(5, 1), view(2, 5), next)).containsExactly(next);
  }

  @Test
  void stalledAndLiveAlternate() {
    Event stalled = new Event.Stalled("b", "cut off");
    Event live = new Event.Live("b");

    assertThat(news(live, stalled, stalled, live, live)).containsExactly(stalled, live);
  }

  @Test
  void aGapIsNeverPassedOn() {
    news(snapshot(4, 1));

    assertThatThrownBy(() -> news(edit(6, 1))).hasMessageContaining("no gap");
  }

  @Test
  void watchersAreLevelOnlyOnceBothHaveSeenTheSameView() {
    var other = new WatchCursor(OptionalLong.of(4));
    news(snapshot(4, 2));
    assertThat(other.isAtSamePositionAs(cursor)).isFalse();

    other.advance(view(2, 4));
    assertThat(other.isAtSamePositionAs(cursor)).isTrue();
  }

  private List<Event> news(Event... events) {
    return Stream.of(events).filter(cursor::advance).toList();
  }

  private static Event snapshot(long seq, long view) {
    return new Event.Snapshot("b", seq, StateHash.ZERO, view, new byte[0], List.of());
  }

  private static Event edit(long seq, long view) {
    return new Event.Edit(
        "b",
        seq,
        StateHash.ZERO,
        view,
        "ines",
        "c",
        seq,
        new byte[0],
        List.of(),
        1_800_000_000_000L);
  }

  private static Event view(long view, long seq) {
    return new Event.View("b", view, seq, List.of());
  }
}
