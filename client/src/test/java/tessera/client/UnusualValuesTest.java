package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class UnusualValuesTest {
  @Test
  void noRouteLeadsToAServerWhoseNameCannotBeDialed() {
    URI seed = URI.create("http://10.0.0.1:7400");
    var table = new RoutingTable(List.of(seed), 0);

    table.learn(
        new Placement(
            Map.of("s1", URI.create("http://port_tessera_1:7400")),
            Map.of("north", List.of("s1"))));

    assertThat(new SessionRoutes(table, 0).serverFor("north", 0).url()).isEqualTo(seed);
  }

  @Test
  void aDocumentThatIsNullIsGivenAsJson() {
    var states = new ArrayList<String>();
    ServerMessage.parse("{\"state\":null}", message -> states.add(message.toSnapshot().state()));
    assertThat(states).containsExactly("null");
  }

  @Test
  void halfASurrogatePairIsNotSentAsAnotherCharacter() {
    String ship = Character.toString(0x1F6A2);
    Edit.on("north", "[\"" + ship + "\"]");
    for (String half : List.of(ship.substring(0, 1), ship.substring(1))) {
      assertThatIllegalArgumentException().isThrownBy(() -> Edit.on("north", "[\"" + half + "\"]"));
    }
  }
}
