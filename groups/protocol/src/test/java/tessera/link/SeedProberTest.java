package tessera.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.base.Address;

/** Tests how servers meet their seeds. A round trip takes 1 ms here. */
final class SeedProberTest {
  private static final List<Address> SEEDS =
      IntStream.range(0, 5).mapToObj(i -> new Address("seed" + i, 1)).toList();

  private final TestNetwork network = new TestNetwork(1);

  @Test
  void seedsThatAnswerAreAllMetAtOnce() {
    SEEDS.forEach(this::start);
    TestServer server = start("server");

    network.runUntil(() -> server.sessions.size() == SEEDS.size(), 10);
  }

  @Test
  void silentSeedsShareOneBackoffAndAreMetWhenOneStarts() {
    TestServer server = start("server");
    network.runMillis(60_000);
    assertThat(network.sent).hasSizeLessThan(40);

    start(SEEDS.get(2));
    network.runUntil(() -> server.sessions.size() == 1, 20_000);
  }

  @Test
  void aSeedMeetsACrowdGraduallyAndAnotherSeedAtOnce() {
    TestServer seed = start(SEEDS.get(0));
    for (int i = 0; i < 100; i++) {
      startAlone(new Address("server" + i, 1)).links.greetInTurn(List.of(seed.address));
    }
    network.runMillis(100);
    assertThat(seed.sessions).hasSize(32);

    TestServer otherSeed = start(SEEDS.get(1));
    network.runUntil(() -> seed.sessions.contains(otherSeed.member), 2);
    network.runUntil(() -> seed.sessions.size() == 101, 10_000);
  }

  @Test
  void aSeedThatIsBehindMeetsFewServersButNotNone() {
    TestServer seed = start(SEEDS.get(0));
    seed.links.setBacklogged(true);
    for (int i = 0; i < 20; i++) {
      startAlone(new Address("server" + i, 1)).links.greetInTurn(List.of(seed.address));
    }
    network.runMillis(400);

    assertThat(seed.sessions).hasSize(2);
  }

  @Test
  void aServerThatMetItsSeedsBeforeTheFoundingAcceptsTheClusterThatOneThenReports() {
    TestServer seed = SEEDS.stream().map(this::start).toList().get(0);
    TestServer server = start("server");
    network.runMillis(2_000);

    seed.links.setCluster(7);
    seed.send(server, 0, new byte[1]);
    network.runUntil(() -> server.received.size() == 1, 5);
    TestServer keeper = startAlone(new Address("keeper", 1));
    keeper.links.setCluster(7);
    server.links.learn(keeper.id, keeper.address);
    server.send(keeper, 0, new byte[1]);

    network.runUntil(() -> keeper.received.size() == 1, 5);
  }

  private TestServer start(String name) {
    return start(new Address(name, 1));
  }

  private TestServer start(Address address) {
    TestServer server = startAlone(address);
    server.links.greetInTurn(SEEDS);
    return server;
  }

  private TestServer startAlone(Address address) {
    return network.start(address.host(), address, new byte[32]);
  }
}
