package tessera.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.api.Report;
import tessera.api.Siblings;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.routing.Route;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/** A watch follows group 1, and a keeper has said that the name belongs to group 2. */
final class BoardLocationCacheTest {
  private static final List<ServerId> SERVERS = List.of(new ServerId("s1"));
  private static final Route WATCHED = new Route("north", new GroupId(1), new Roster(SERVERS));

  @Test
  void theWatchGoesOnIfTheDirectoryStillListsItsGroup() {
    BoardLocationCache cache = cacheWhoseDirectoryLists(1);

    assertThat(cache.latest(WATCHED)).isEqualTo(WATCHED);
    assertThat(cache.latest(WATCHED)).isEqualTo(WATCHED);
  }

  @Test
  void itEndsOnceTheDirectoryHasConfirmedTheOther() {
    BoardLocationCache cache = cacheWhoseDirectoryLists(2);

    assertThat(cache.latest(WATCHED)).isEqualTo(WATCHED);
    assertThat(cache.latest(WATCHED)).isNull();
  }

  private static BoardLocationCache cacheWhoseDirectoryLists(int group) {
    var clock = new Clock();
    var cache =
        new BoardLocationCache(
            new Siblings<>(
                0,
                () -> {
                  throw new AssertionError("no lookup fails");
                },
                new OneLane()),
            (question, deadlineNanos, answer) ->
                answer.accept(
                    new Report.Location(
                        "json", question.isFresh() ? group : 2, 0, SERVERS, false, List.of())),
            unused -> {},
            clock,
            new TimeoutQueue(clock));
    cache.refresh("north");
    return cache;
  }

  private static final class OneLane implements Siblings.Mail<BoardLocationCache> {
    @Override
    public int count() {
      return 1;
    }

    @Override
    public void post(int lane, Consumer<BoardLocationCache> task) {
      throw new AssertionError("there is no other lane");
    }
  }
}
