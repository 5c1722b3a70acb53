package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.Address;
import tessera.discovery.SeedAddresses;

/** Every server's only seed is a host name that has an address for each of several servers. */
final class OneNameForAllSeedsTest {
  private static final Answer FOUNDED = new Answer.Created(true);

  private final Machines machines = new Machines();

  @Test
  void aNewServerWhoseOwnAddressComesFirstJoins() {
    foundThree();

    start(4);
    resolve(4, 4, 1, 2, 3);

    assertJoined(4);
  }

  @Test
  void aServerThatWasAloneBehindTheNameJoinsOnceTheOthersAppear() {
    foundThree();
    start(4);
    resolve(4, 4);
    machines.runSeconds(20);

    resolve(4, 4, 2);

    assertJoined(4);
  }

  @Test
  void newServersThatOutnumberTheOldOnesJoinThem() {
    foundThree();
    int[] all = IntStream.rangeClosed(1, 12).toArray();

    IntStream.rangeClosed(4, 12).forEach(number -> startBehindName(number, all));

    assertThat(machines.get(4).init()).isNotEqualTo(FOUNDED);
    IntStream.rangeClosed(4, 12).forEach(this::assertJoined);
  }

  @Test
  void serversThatAreCutOffFromMostAddressesFoundNothing() {
    foundThree();
    machines.cutOff(4, 5, 6);

    IntStream.of(4, 5, 6).forEach(number -> startBehindName(number, 1, 2, 3, 4, 5, 6));

    assertThat(machines.get(4).init()).isInstanceOf(Answer.Refused.class);
    machines.heal();
    IntStream.of(4, 5, 6).forEach(this::assertJoined);
  }

  @Test
  void twoOfThreeFoundNothing() {
    IntStream.of(1, 2).forEach(number -> startBehindName(number, 1, 2, 3));

    assertThat(machines.get(1).init()).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aServerIsNoSoleSeedWhileItsNameHasAnAddressThatMayBeAnothers() {
    start(1);
    resolveTo(1, new SeedAddresses(List.of(Machines.address(1), Machines.address(2)), 1));

    assertThat(machines.get(1).init()).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aServerWithAnAddressOfEachFamilyCountsOnce() {
    var both =
        IntStream.of(1, 2, 3).flatMap(number -> IntStream.of(number, Machines.ALIAS + number));
    var addresses = new SeedAddresses(both.mapToObj(Machines::address).toList(), 3);
    for (int number = 1; number <= 3; number++) {
      start(number);
      resolveTo(number, addresses);
    }

    assertThat(machines.get(2).init()).isEqualTo(FOUNDED);
    assertThat(machines.get(2).node.directory().roster().size()).isEqualTo(3);
  }

  @Test
  void aDirectoryIsFoundedOnNineAtMost() {
    int[] all = IntStream.rangeClosed(1, 11).toArray();
    IntStream.of(all).forEach(number -> startBehindName(number, all));

    assertThat(machines.get(9).init()).isEqualTo(FOUNDED);

    machines.awaitReady(all);
    assertThat(machines.get(9).node.directory().roster().size()).isEqualTo(9);
  }

  /** The name already has the address of a fourth machine, on which nothing runs. */
  private void foundThree() {
    IntStream.of(1, 2, 3).forEach(number -> startBehindName(number, 1, 2, 3, 4));
    assertThat(machines.get(1).init()).isEqualTo(FOUNDED);
    machines.awaitReady(1, 2, 3);
    assertThat(machines.get(1).node.directory().roster().size()).isEqualTo(3);
    assertThat(machines.get(1).create("north", 1, 2, 3)).isEqualTo(FOUNDED);
  }

  private void assertJoined(int number) {
    machines.awaitReady(number);
    assertThat(machines.get(number).init()).isEqualTo(new Answer.Created(false));
    assertThat(machines.get(number).read("north")).isInstanceOf(Answer.Found.class);
  }

  private void startBehindName(int number, int... behindName) {
    start(number);
    resolve(number, behindName);
  }

  /** Until the server has all addresses of the name, a datagram to it comes back to the server. */
  private void start(int number) {
    machines.startEmpty(List.of(Machines.ALIAS + number), number);
  }

  private void resolve(int number, int... behindName) {
    List<Address> all = IntStream.of(behindName).mapToObj(Machines::address).toList();
    resolveTo(number, new SeedAddresses(all, all.size()));
  }

  private void resolveTo(int number, SeedAddresses addresses) {
    Address name = Machines.address(Machines.ALIAS + number);
    machines.get(number).node.seeds().onResolved(name, addresses);
  }
}
