package tessera.board;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.machine.Timestamps.UNDATED;

import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.group.api.Roster;
import tessera.liveness.Liveness;
import tessera.runtime.Clock;

/** Tests the vote on a server that hears too few members. That server is A. */
final class MajorityClockTest {
  private static final long RIGHT = 1_800_000_000_000L;
  private static final long FAST = RIGHT + 200_000;
  private static final ServerId A = new ServerId("A");
  private static final ServerId B = new ServerId("B");
  private static final ServerId C = new ServerId("C");
  private static final ServerId D = new ServerId("D");
  private static final ServerId E = new ServerId("E");

  @Test
  void aFastMemberThatIsCutOffAloneGivesNoTime() {
    assertThat(vote(Map.of(A, FAST), Map.of(B, RIGHT, C, RIGHT), A, B, C)).isEqualTo(UNDATED);
    assertThat(vote(Map.of(A, FAST), Map.of(B, RIGHT), A, B, C)).isEqualTo(UNDATED);
  }

  @Test
  void aRightOneStillDoesBesideOneWrongReading() {
    assertThat(vote(Map.of(A, RIGHT), Map.of(B, FAST, C, RIGHT), A, B, C)).isEqualTo(RIGHT);
  }

  @Test
  void theMembersThatItStillHearsVote() {
    assertThat(vote(Map.of(A, FAST, B, RIGHT), Map.of(C, RIGHT), A, B, C, D, E)).isEqualTo(RIGHT);
  }

  @Test
  void itsOwnClockCountsNoMoreThanThatOfAServerBeyondTheRoster() {
    assertThat(vote(Map.of(A, FAST, B, RIGHT), Map.of(), A)).isEqualTo(UNDATED);
    assertThat(vote(Map.of(A, FAST, B, RIGHT, C, RIGHT), Map.of(), A)).isEqualTo(RIGHT);
  }

  @Test
  void aServerThatHasHeardNoOtherClockGoesByItsOwn() {
    assertThat(vote(Map.of(A, RIGHT), Map.of(), A)).isEqualTo(RIGHT);
  }

  /** No clock has been set since it was first heard. */
  private static long vote(
      Map<ServerId, Long> live, Map<ServerId, Long> failed, ServerId... members) {
    var all = new HashMap<>(live);
    all.putAll(failed);
    Object liveness =
        Proxy.newProxyInstance(
            Liveness.class.getClassLoader(),
            new Class<?>[] {Liveness.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "wallMillisByHost" -> live;
                  case "wallMillis" -> find(live, arguments[0]);
                  case "lastWallMillis", "steadyWallMillis" -> find(all, arguments[0]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    return new MajorityClock((Liveness) liveness, new Clock())
        .medianOfAllMillis(new Roster(0, List.of(members), false));
  }

  private static Object find(Map<ServerId, Long> clocks, Object server) {
    Long millis = clocks.get(server);
    return millis == null ? OptionalLong.empty() : OptionalLong.of(millis);
  }
}
