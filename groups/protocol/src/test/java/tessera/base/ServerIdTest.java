package tessera.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ServerIdTest {
  private static final ServerId HOST = new ServerId("s1");
  private static final ServerId OTHER = new ServerId("s12");

  @Test
  void aLaneKnowsItsHostAndNumber() {
    for (int number = 0; number < ServerId.MAX_LANES; number++) {
      ServerId lane = HOST.withLane(7).withLane(number);
      assertThat(lane.host()).isEqualTo(HOST);
      assertThat(lane.lane()).isEqualTo(number);
      assertThat(lane.sameHost(HOST.withLane(2))).isTrue();
      assertThat(lane.sameHost(OTHER.withLane(number))).isFalse();
    }
    assertThat(HOST.withLane(0)).isEqualTo(HOST);
  }

  @Test
  void aMalformedSuffixIsPartOfTheName() {
    for (String name : List.of("", "#", "#1", "a#", "a#0", "a#01", "a#x", "a#123", "12")) {
      assertThat(new ServerId(name).host().name()).isEqualTo(name);
      assertThat(new ServerId(name).lane()).isZero();
    }
  }

  @Test
  void siblingsCountAsOneHost() {
    List<ServerId> lanes = List.of(OTHER.withLane(1), HOST, OTHER);
    assertThat(ServerId.hostsOf(lanes)).containsExactly(OTHER, HOST);
    assertThat(ServerId.onDistinctHosts(lanes)).isFalse();
    assertThat(ServerId.onDistinctHosts(lanes.subList(0, 2))).isTrue();
  }

  @Test
  void lanesSortDirectlyAfterTheirHost() {
    ServerId dashed = new ServerId("s1-");
    assertThat(Stream.of(OTHER, dashed, HOST.withLane(3), HOST).sorted())
        .containsExactly(HOST, HOST.withLane(3), dashed, OTHER);
  }
}
