package tessera.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.base.Address;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.base.migration.Mandate;
import tessera.group.GroupNode;
import tessera.group.GroupNodeConfig;
import tessera.group.api.Application;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.GroupSettings;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.log.Log;
import tessera.log.LogSettings;
import tessera.testing.FreePorts;

/** Follows the README's steps after a loss, on real servers. B and C have worked on without A. */
@Timeout(120)
final class AcceptLossTest {
  private static final ServerId A = new ServerId("a");
  private static final ServerId B = new ServerId("b");
  private static final ServerId C = new ServerId("c");
  private static final GroupId GROUP = new GroupId(1);
  private static final byte[] SECRET = new byte[32];

  @TempDir Path folder;
  private final Map<ServerId, Address> addresses = new HashMap<>();

  @BeforeEach
  void workOnWithoutA() throws Exception {
    for (ServerId name : List.of(A, B, C)) {

      addresses.put(name, new Address("127.0.0.1", FreePorts.one()));
    }
    try (var b = new Program(B);
        var c = new Program(C)) {
      try (var a = new Program(A)) {
        a.append("shared ");
      }
      b.append("lost ");
      c.await(unused -> c.text.toString().contains("lost"));
    }
  }

  @Test
  void aLostServerThatReturnsFreezesAndJoinsEmptyWhenItIsAdded() throws Exception {
    try (var a = new Program(A)) {
      a.run(group -> group.acceptLoss(List.of(A), group.roster().epoch()));
      a.append("chosen");

      try (var b = new Program(B)) {
        b.await(Group::isFrozen);
        assertThat(b.text).doesNotContain("chosen");

        add(b, a);
      }
    }
  }

  @Test
  void aGroupThatWasForcedInDiskFormat10TakesALostServerBack() throws Exception {
    var mandate = new Mandate(1, 1_000, 1_000, List.of(B, C), 0L, null, null);
    replaceRosterOfA(new Roster(1 << 20 | 1, List.of(A), false, mandate));

    try (var a = new Program(A);
        var b = new Program(B)) {
      a.run(Group::vouch);
      a.append("chosen");

      add(b, a);
    }
  }

  private static void add(Program newcomer, Program member) throws Exception {
    member.run(group -> group.intend(group.roster(), group.roster().with(B)));
    member.await(group -> group.view().members().size() == 2);
    newcomer.await(group -> group.status() == Group.Status.MEMBER);
    assertThat(newcomer.text).hasToString("shared chosen");
  }

  private void replaceRosterOfA(Roster roster) throws IOException {
    var state = new Encoder();
    roster.write(state);
    state.number(100).flag(true); // The promise, and that the log is intact.
    var address = new Address("127.0.0.1", 1);
    var config =
        new GroupNodeConfig(
            A, address, SECRET, LogSettings.DEFAULT, GroupSettings.forProcessors(1));
    try (var server = new GroupServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      GroupNode node = server.recover(config, folder.resolve("a"), server.network(), why -> {});
      node.log().ledger(Log.Namespace.GROUP, GROUP.number()).putState(state.toBytes());
      node.log().afterSync(server::stop);
      server.run(new EventLoopHooks() {});
    }
  }

  /** A server on a thread of its own, whose state is all its messages in a row. */
  @SuppressWarnings({"try", "JdkObsolete"}) // No test interrupts it, and two threads read the text.
  private final class Program implements AutoCloseable {
    private final GroupServer server;
    private final Thread thread;
    private volatile CompletableFuture<Group> replica = new CompletableFuture<>();
    private final StringBuffer text = new StringBuffer();

    Program(ServerId name) throws IOException {
      server = GroupServer.open(name, addresses, folder.resolve(name.name()), SECRET);
      server.createGroup(GROUP, new Roster(List.of(A, B, C)));
      thread = new Thread(() -> server.run(this::open));
      thread.start();
    }

    /** The library opens a new application when a replica starts again empty. */
    private Application open(Group group) {
      text.setLength(0);
      replica.complete(group);
      replica = CompletableFuture.completedFuture(group);
      return new Application() {
        @Override
        public void onMessage(long position, byte[] message, long ticket) {
          text.append(new String(message, UTF_8));
        }

        @Override
        public void onView(long position, View view) {}

        @Override
        public byte[] snapshot() {
          return text.toString().getBytes(UTF_8);
        }

        @Override
        public void restore(byte[] snapshot) {
          text.replace(0, text.length(), new String(snapshot, UTF_8));
        }
      };
    }

    void run(Consumer<Group> action) {
      replica.thenAcceptAsync(action, server).join();
    }

    void append(String words) throws InterruptedException {
      await(group -> group.status() == Group.Status.MEMBER);
      run(group -> group.multicast(words.getBytes(UTF_8)));
      await(unused -> text.toString().contains(words));
    }

    void await(Predicate<Group> condition) throws InterruptedException {
      while (!replica.thenApplyAsync(condition::test, server).join()) {
        Thread.sleep(10);
      }
    }

    @Override
    public void close() throws IOException, InterruptedException {
      server.stop();
      thread.join();
      server.close();
    }
  }
}
