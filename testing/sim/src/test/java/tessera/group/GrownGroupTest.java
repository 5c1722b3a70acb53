package tessera.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.base.Address;
import tessera.base.Build;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.group.api.Application;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.GroupSettings;
import tessera.group.api.Roster;
import tessera.group.api.SetAsideCopy;
import tessera.group.api.View;
import tessera.log.Log;
import tessera.log.LogSettings;
import tessera.sim.world.ScenarioSeed;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.World;

/** A program that uses the group library creates its group, on server a alone, at every start. */
final class GrownGroupTest {
  private static final long TURN_NANOS = MILLISECONDS.toNanos(2);
  private static final List<ServerId> ALL = Stream.of("a", "b", "c").map(ServerId::new).toList();

  private final World world = new World(ScenarioSeed.replacing(1), null);
  private final Map<String, Program> running = new HashMap<>();
  private String cutOff = "";
  private Build build = Build.named("");

  /** What each program multicasts as soon as its application is opened, if anything. */
  private String greeting = "";

  private List<ServerId> founders = ALL.subList(0, 1);

  @Test
  void aWipedFounderThatIsCutOffDoesNotFoundItsGrownGroupAgain() {
    foundAndGrow();

    cutOff = "a";
    var wiped = start("a");
    runSeconds(20);
    assertThat(wiped.views).as("views of a second group").isZero();

    cutOff = "";
    runSeconds(20);
    assertThat(wiped.text).isEqualTo("old");
  }

  @Test
  void repeatingAChangeThatIsInstalledDoesNotCancelTheNext() {
    List<Program> members = List.of(start("a"), start("b"));
    start("c");
    runSeconds(5);
    members.get(0).group().intend(new Roster(founders), new Roster(founders).with(ALL.get(1)));
    runSeconds(10);

    for (ServerId newcomer : List.of(ALL.get(2), ALL.get(1))) {
      members.forEach(
          it -> it.group().intend(it.group().roster(), it.group().roster().with(newcomer)));
    }
    runSeconds(10);

    assertThat(members.get(0).group().roster().servers()).containsExactlyInAnyOrderElementsOf(ALL);
  }

  @Test
  void aNewGroupIsFoundedOnceEveryServerHasAnswered() {
    var founder = start("a");
    start("b");
    runSeconds(10);
    assertThat(founder.views).isZero();

    start("c");
    runSeconds(5);
    assertThat(founder.views).isEqualTo(1);
  }

  @Test
  void newServersTakeTheNewestFormatWithTheirFirstGroup() {
    foundAndGrow();

    assertThat(formats()).containsOnly(Formats.DISK.newest());
    assertThat(start("a", requireNonNull(running.get("a")).crashedDisk()).node.format().number())
        .isEqualTo(Formats.DISK.newest());
  }

  @Test
  void upgradedServersKeepTheirFormatUntilTheProgramFinalizes() {
    founders = ALL;
    Build newer = build;
    build = new Build("earlier", Formats.OLDEST_WRITTEN);
    ALL.forEach(server -> start(server.name()));
    runSeconds(5);
    build = newer;
    Program wiped = start("a");
    runSeconds(5);
    assertThat(wiped.node.finalizeUpgrade()).isFalse();

    for (String name : List.of("b", "c")) {
      start(name, requireNonNull(running.get(name)).crashedDisk());
    }
    wiped = start("a");
    runSeconds(5);
    assertThat(formats()).containsOnly(Formats.OLDEST_WRITTEN);

    assertThat(wiped.node.finalizeUpgrade()).isTrue();
    runSeconds(2);
    assertThat(formats()).containsOnly(Formats.DISK.newest());
    List.copyOf(running.values()).forEach(each -> start(each.name, each.crashedDisk()));
    runSeconds(2);
    assertThat(formats()).containsOnly(Formats.DISK.newest());
  }

  private List<Integer> formats() {
    return running.values().stream().map(each -> each.node.format().number()).toList();
  }

  @Test
  void aWipedMemberThatNamesOtherFoundersLearnsTheRealRoster() {
    founders = ALL.subList(0, 2);
    Program member = start("b");
    start("a");
    start("c");
    runSeconds(5);
    assertThat(member.views).isPositive();

    founders = ALL;
    Program wiped = start("a");
    Program outsider = start("c");
    runSeconds(20);

    assertThat(wiped.group().roster()).isEqualTo(member.group().roster());
    assertThat(outsider.group).isNull();
  }

  @Test
  void serversThatNameDifferentFoundersFoundNothing() {
    Program one = start("a");
    founders = ALL;
    List<Program> all = List.of(one, start("b"), start("c"));
    runSeconds(20);

    assertThat(all).allMatch(program -> program.group == null);
  }

  @Test
  void aPowerLossAtAnyMomentOfTheFoundingCostsOnlyTime() {
    founders = ALL;
    greeting = "early";
    for (int millis = 0; millis < 100; millis += 2) {
      ALL.forEach(server -> start(server.name()));
      runFor(MILLISECONDS.toNanos(millis));
      for (ServerId server : ALL) {
        SimulatedDisk disk = requireNonNull(running.get(server.name())).disk;
        disk.crash();
        start(server.name(), disk);
      }
      runSeconds(5);

      assertThat(running.values()).as("after %d ms", millis).allMatch(each -> !each.text.isEmpty());
      running.clear();
      runSeconds(1);
    }
  }

  @Test
  void aMessageThatWaitedForTheFoundingIsDeliveredAtOnce() {
    greeting = "early";
    Program founder = start("a");
    founder.disk.slowDown(MILLISECONDS.toNanos(30));
    start("b");
    start("c");
    for (int turn = 0; founder.views == 0 && turn < 5_000; turn++) {
      runFor(TURN_NANOS);
    }
    runFor(MILLISECONDS.toNanos(200));

    assertThat(founder.text).isEqualTo("early");
  }

  @Test
  void theOrderInWhichEachServerListsTheFoundersDoesNotMatter() {
    for (ServerId server : ALL) {
      founders = Stream.concat(Stream.of(server), ALL.stream()).distinct().toList();
      start(server.name());
    }
    runSeconds(5);

    assertThat(running.values()).allMatch(each -> each.views > 0);
    assertThat(running.values().stream().map(each -> each.group().roster()).distinct()).hasSize(1);
  }

  @Test
  void anOldAnswerDoesNotCount() {
    var founder = start("a");
    start("b");
    runSeconds(5);
    cutOff = "b";
    runSeconds(10);

    start("c");
    runSeconds(10);
    assertThat(founder.views).isZero();
  }

  @Test
  void anOldDiskFromWhenItsServerWasAloneDeliversNothingNew() {
    Program founder = startCutOffOn(foundAndGrow());
    founder.group().multicast("stray".getBytes(UTF_8));
    runSeconds(20);
    assertThat(founder.text).isEmpty();

    cutOff = "";
    runSeconds(30);

    assertThat(founder.text).isEqualTo("old");
  }

  @Test
  void anOldDiskFromWhenItsServerWasAloneIsSetAsideOnceItMeetsTheGroup() {
    Program founder = startCutOffOn(foundAndGrow());
    founder.group().vouch();
    founder.group().multicast("stray".getBytes(UTF_8));
    runSeconds(2);

    cutOff = "";
    runSeconds(30);

    assertThat(founder.text).isEqualTo("old");
    assertThat(founder.group().status()).isEqualTo(Group.Status.MEMBER);
    assertThat(founder.node.groups().lostCopies()).isEqualTo(1);
  }

  @Test
  void whatSuchADiskDeliversAloneReachesNoOtherMemberAndStaysInItsCopy() {
    Program founder = startCutOffOn(foundAndGrow());
    founder.group().vouch();
    founder.group().multicast("stray".getBytes(UTF_8));
    requireNonNull(running.get("b")).group().multicast(" rightful".getBytes(UTF_8));
    runSeconds(2);
    assertThat(founder.text).isEqualTo("stray");

    cutOff = "";
    runSeconds(30);
    founder.group().multicast(" later".getBytes(UTF_8));
    runSeconds(2);

    assertThat(running.values()).allMatch(each -> each.text.equals("old rightful later"));
    assertThat(SetAsideCopy.allIn(founder.node.log()))
        .singleElement()
        .satisfies(
            copy -> {
              assertThat(copy.cause()).isEqualTo(SetAsideCopy.Cause.DECLARED_LOST);
              assertThat(contentOf(copy, founder.node.log())).contains("stray");
            });
  }

  @Test
  void aMemberThatSendsAgainWhatWasGivenUpIsNotToldSoInEveryTurn() {
    founders = ALL;
    ALL.forEach(server -> start(server.name()));
    runSeconds(5);
    Program sender = requireNonNull(running.get("a"));
    sender.group().multicast("first".getBytes(UTF_8));
    runSeconds(1);

    cutOff = "a";
    sender.whenGivenUp = () -> fillMemory(sender);
    fillMemory(sender);
    runSeconds(5);

    assertThat(sender.givenUp).isBetween(1, 4);
  }

  @Test
  void untilItDeliversAgainSuchAMemberHasNoRoom() {
    founders = ALL;
    ALL.forEach(server -> start(server.name()));
    runSeconds(5);
    Program sender = requireNonNull(running.get("a"));
    sender.group().multicast("first".getBytes(UTF_8));
    runSeconds(1);
    cutOff = "b";
    Program stuck = requireNonNull(running.get("b"));
    var hadRoom = new ArrayList<Boolean>();
    stuck.whenGivenUp = () -> hadRoom.add(stuck.group().hasRoom());
    fillMemory(stuck);
    runSeconds(5);
    assertThat(hadRoom).containsExactly(false);

    cutOff = "";
    runSeconds(10);

    assertThat(stuck.group().hasRoom()).isTrue();
  }

  /** The program ignores the group's status, and no third member says which state is right. */
  @ParameterizedTest
  @CsvSource({"2, a", "2, b", "3, a", "3, b"})
  void aCorruptStateIsGivenOnlyTheMessagesThatRevealIt(int size, String name) {
    Program corrupt = corruptOneOfTwo(size, name);
    int onCorruptState = 0;

    for (int i = 0; i < 100; i++) {
      onCorruptState += corrupt.text.startsWith("bad") ? 1 : 0;
      corrupt.group().multicast(".".getBytes(UTF_8));
      runFor(MILLISECONDS.toNanos(200));
    }

    assertThat(onCorruptState).isBetween(1, 3);
    for (String member : List.of("a", "b")) {
      Program program = requireNonNull(running.get(member));
      assertThat(program.group().status()).isEqualTo(Group.Status.MEMBER);
      assertThat(program.text).startsWith("good" + ".".repeat(95)).isEqualTo(corrupt.text);
    }
  }

  @Test
  void aGroupOfTwoThatDiffersWaitsForNoThirdMember() {
    Program corrupt = corruptOneOfTwo(2, "b");

    corrupt.group().multicast(".".getBytes(UTF_8));
    runSeconds(3);

    assertThat(corrupt.text).isEqualTo("good.");
    assertThat(corrupt.group().status()).isEqualTo(Group.Status.MEMBER);
  }

  @Test
  void aMemberInDoubtHasNoRoom() {
    Program corrupt = corruptOneOfTwo(3, "b");

    corrupt.group().multicast(".".getBytes(UTF_8));
    runSeconds(3);

    assertThat(corrupt.group().status()).isEqualTo(Group.Status.DIVERGED);
    assertThat(corrupt.group().hasRoom()).isFalse();
  }

  private Program corruptOneOfTwo(int rosterSize, String name) {
    founders = ALL.subList(0, rosterSize);
    ALL.forEach(server -> start(server.name()));
    runSeconds(5);
    cutOff = "c";
    Program corrupt = requireNonNull(running.get(name));
    corrupt.group().multicast("good".getBytes(UTF_8));
    runSeconds(10);
    corrupt.text = "bad";
    return corrupt;
  }

  /** Multicasts enough to make memory tight, as many groups together would. */
  private static void fillMemory(Program program) {
    var message = new byte[256 << 10];
    long tightBytes = GroupSettings.DEFAULT.unstableBytes() / 4;
    for (long sent = 0; sent <= tightBytes && program.givenUp < 10; sent += message.length) {
      program.group().multicast(message);
    }
  }

  /** Grows the group to three, and returns a copy of the founder's disk from before that. */
  private SimulatedDisk.Image foundAndGrow() {
    var founder = start("a");
    List<Program> all = List.of(founder, start("b"), start("c"));
    runSeconds(5);
    SimulatedDisk.Image alone = founder.disk.image();
    for (int size = 1; size < all.size(); size++) {
      for (Program member : all.subList(0, size)) {
        Roster roster = member.group().roster();
        member.group().intend(roster, roster.with(ALL.get(size)));
      }
      runSeconds(10);
    }
    assertThat(founder.group().roster().size()).isEqualTo(3);
    founder.group().multicast("old".getBytes(UTF_8));
    runSeconds(2);
    return alone;
  }

  private Program startCutOffOn(SimulatedDisk.Image image) {
    cutOff = "a";
    SimulatedDisk disk = newDisk();
    disk.restore(image);
    Program program = start("a", disk);
    runSeconds(5);
    return program;
  }

  private static String contentOf(SetAsideCopy copy, Log log) {
    var content = new StringBuilder();
    SetAsideReader.replay(
        copy,
        log,
        state -> content.append(new String(state, UTF_8)),
        (message, position) -> content.append(new String(message, UTF_8)));
    return content.toString();
  }

  private SimulatedDisk newDisk() {
    return new SimulatedDisk(world.newRandom(), world::after, LogSettings.small());
  }

  private Program start(String name) {
    return start(name, newDisk());
  }

  /** Starts a program in place of any of the same name. */
  private Program start(String name, SimulatedDisk disk) {
    var program = new Program(name, disk);
    running.put(name, program);
    world.after(0, program::turn);
    return program;
  }

  private void runSeconds(int seconds) {
    runFor(SECONDS.toNanos(seconds));
  }

  private void runFor(long nanos) {
    long limitNanos = world.nanos() + nanos;
    while (world.timeline().step(limitNanos)) {
      // Each program schedules its own next turn.
    }
  }

  private static Address address(ServerId server) {
    return new Address(server.name(), 7400);
  }

  private final class Program implements Application {
    private final String name;
    private final SimulatedDisk disk;
    private final GroupNode node;
    private final long startNanos = world.nanos();
    private @Nullable Group group;
    private String text = "";
    private int views;
    private int givenUp;
    private Runnable whenGivenUp = () -> {};

    Program(String name, SimulatedDisk disk) {
      var id = new ServerId(name);
      var config =
          new GroupNodeConfig(
              id, address(id), new byte[32], LogSettings.small(), GroupSettings.DEFAULT, build);
      this.disk = disk;
      this.name = name;
      this.node = new GroupNode(config, this::send, disk, world.newRandom(), 0, Program::fail);
      node.links().useAddressBook(peer -> peer.equals(id) ? null : address(peer));
      node.groups().start(this::open);
      new GroupCreator(node).create(new GroupId(1), new Roster(founders), ALL);
    }

    SimulatedDisk crashedDisk() {
      disk.crash();
      return disk;
    }

    Group group() {
      return requireNonNull(group);
    }

    private Application open(Group opened) {
      group = opened;
      text = "";
      if (!greeting.isEmpty()) {
        world.after(0, () -> opened.multicast(greeting.getBytes(UTF_8)));
      }
      return this;
    }

    @Override
    public void onGivenUp() {
      givenUp++;
      whenGivenUp.run();
    }

    private static void fail(String why) {
      throw new AssertionError(why);
    }

    private void send(Address to, byte[] datagram) {
      world.after(
          TURN_NANOS,
          () -> {
            Program peer = running.get(to.host());
            if (peer != null && !cutOff.equals(name) && !cutOff.equals(peer.name)) {
              peer.node.onDatagram(address(node.self().server()), datagram);
            }
          });
    }

    private void turn() {
      if (equals(running.get(name))) {
        node.advance(world.nanos() - startNanos, 0);
        node.endTurn();
        world.after(TURN_NANOS, this::turn);
      }
    }

    @Override
    public void onMessage(long position, byte[] message, long ticket) {
      text += new String(message, UTF_8);
    }

    @Override
    public void onView(long position, View view) {
      views++;
    }

    @Override
    public byte[] snapshot() {
      return text.getBytes(UTF_8);
    }

    @Override
    public void restore(byte[] snapshot) {
      text = new String(snapshot, UTF_8);
    }
  }
}
