package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.base.Address;
import tessera.discovery.SeedAddresses;

final class SeedResolverTest {
  private static final Address ADVERTISED = at("192.0.2.1");
  private static final Address NAME = at("seeds.test");

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, 7400, 0.0.0.0, true",
    "127.0.0.1, 7400, 127.0.0.1, true",
    "192.0.2.1, 7400, 0.0.0.0, true",
    "127.0.0.1, 7401, 0.0.0.0, false",
    "127.0.0.2, 7400, 127.0.0.1, false",
    "203.0.113.9, 7400, 0.0.0.0, false"
  })
  void aSeedIsThisServerIfItNamesItsSocket(String host, int port, String listen, boolean isSelf) {
    var seed = new Address(host, port);

    assertThat(interpret(seed, listen, host).all()).containsExactly(isSelf ? ADVERTISED : seed);
  }

  @Test
  void aNameStandsForAllOfItsAddressesThoughTheFirstIsThisServer() {
    assertThat(interpret(NAME, "192.0.2.1", "192.0.2.1", "192.0.2.2", "192.0.2.3"))
        .isEqualTo(new SeedAddresses(List.of(ADVERTISED, at("192.0.2.2"), at("192.0.2.3")), 3));
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1", "::1", "0.0.0.0"})
  void aSoleSeedMayHaveAnAddressOfEachFamily(String listen) {
    assertThat(interpret(NAME, listen, "127.0.0.1", "::1")).isEqualTo(SeedAddresses.of(ADVERTISED));
  }

  @Test
  void anotherHostIsGreetedInEachFamilyThatTheSocketHasAndCountsOnce() {
    String[] found = {"2001:db8::2", "192.0.2.2"};

    assertThat(interpret(NAME, "0.0.0.0", found))
        .isEqualTo(new SeedAddresses(List.of(at("2001:db8::2"), at("192.0.2.2")), 1));
    assertThat(interpret(NAME, "192.0.2.1", found)).isEqualTo(SeedAddresses.of(at("192.0.2.2")));
  }

  private static SeedAddresses interpret(Address seed, String listen, String... found) {
    return new SeedResolver(
            new InetSocketAddress(listen, 7400), ADVERTISED, InetAddress::isLoopbackAddress)
        .interpret(seed, hosts(found), hosts(ADVERTISED.host()));
  }

  private static List<InetAddress> hosts(String... literals) {
    return Stream.of(literals).map(NetUtil::createInetAddressFromIpAddressString).toList();
  }

  private static Address at(String host) {
    return new Address(host, 7400);
  }
}
