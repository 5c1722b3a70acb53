package tessera.io;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.base.Address;
import tessera.base.ByteSource;
import tessera.base.ServerId;
import tessera.group.api.Application;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.testing.FreePorts;

@Timeout(120)
final class GroupServerTest {
  private static final ServerId A = new ServerId("a");
  private static final byte[] SECRET = new byte[32];

  @TempDir Path folder;
  private final Address address = new Address("127.0.0.1", FreePorts.one());

  @Test
  void aClosedServerFreesItsPortAndFolderAndItsSuccessorHasItsMessages() throws IOException {
    assertThat(append("one ")).isEqualTo("one ");
    assertThat(append("two")).isEqualTo("one two");
  }

  @Test
  void aBusyServerConfirmsThroughItsFrontLog() throws IOException {
    try (var server = GroupServer.open(A, Map.of(A, address), folder, SECRET)) {
      server.createGroup(new GroupId(1), new Roster(List.of(A)));
      server.run(
          group -> {
            Runnable next = () -> group.multicast("a message".getBytes(UTF_8));
            server.execute(next);
            return new Concatenation(
                new StringBuilder(),
                () -> server.execute(frontLogHas("a message") ? server::stop : next));
          });
    }

    assertThat(frontLogHas("a message")).isTrue();
  }

  private boolean frontLogHas(String text) {
    try {
      Path file = SegmentFiles.pathOf(folder.resolve("front"), 0);
      return Files.exists(file) && new String(Files.readAllBytes(file), ISO_8859_1).contains(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aFolderIsNotOpenedUnderAnotherName() throws IOException {
    append("one");
    var other = new ServerId("b");

    assertThatThrownBy(() -> GroupServer.open(other, Map.of(other, address), folder, SECRET))
        .hasMessageContaining("belongs to server a");
    assertThat(append("two")).isEqualTo("onetwo");
  }

  @Test
  void aShortSecretIsRefused() {
    assertThatThrownBy(() -> GroupServer.open(A, Map.of(A, address), folder, new byte[31]))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aNegativeGroupNumberIsRefused() throws IOException {
    try (var server = GroupServer.open(A, Map.of(A, address), folder, SECRET)) {
      assertThatThrownBy(() -> server.createGroup(new GroupId(-1), new Roster(List.of(A))))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void aRosterThatIsTooLargeToCountIsRefused() throws IOException {
    var roster = new Roster(IntStream.range(0, 33).mapToObj(i -> new ServerId("s" + i)).toList());
    try (var server = GroupServer.open(A, Map.of(A, address), folder, SECRET)) {
      assertThatThrownBy(() -> server.createGroup(new GroupId(1), roster))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void theCallerMayReuseTheArrayOfAMessage() throws IOException {
    var state = new StringBuilder();
    try (var server = GroupServer.open(A, Map.of(A, address), folder, SECRET)) {
      server.createGroup(new GroupId(1), new Roster(List.of(A)));
      server.run(
          group -> {
            byte[] buffer = {'a'};
            server.execute(
                () -> {
                  group.multicast(buffer);
                  buffer[0] = 'b';
                });
            return new Concatenation(state, server::stop);
          });
    }

    assertThat(state).hasToString("a");
  }

  @Test
  void theApplicationMayChangeTheArraysThatItIsGivenOrReturns() throws IOException {
    var logged = new StringBuilder();
    byte[] state = {'s'};
    try (var server = GroupServer.open(A, Map.of(A, address), folder, SECRET)) {
      server.createGroup(new GroupId(1), new Roster(List.of(A)));
      server.run(
          group -> {
            server.execute(() -> group.multicast(new byte[] {'a'}));
            return new Application() {
              private final List<byte[]> copies = new ArrayList<>();

              @Override
              public byte[] unshared(byte[] bytes) {
                byte[] copy = Application.super.unshared(bytes);
                copies.add(copy);
                return copy;
              }

              @Override
              public void onMessage(long position, byte[] message, long ticket) {
                logged.append(copies.contains(message) ? "" : "the log's own array ");
                ByteSource before = openSnapshot();
                message[0] = 'x';
                state[0] = 'x';
                logged.append(new String(before.readAll(), UTF_8));
                group.readMessage(
                    position,
                    again -> {
                      logged.append(new String(again, UTF_8));
                      server.stop();
                    });
              }

              @Override
              public void onView(long position, View view) {}

              @Override
              public byte[] snapshot() {
                return state;
              }

              @Override
              public void restore(byte[] snapshot) {
                state[0] = snapshot[0];
              }
            };
          });
    }

    assertThat(logged).hasToString("sa");
  }

  @Test
  void aLateCallOfTheRecipeForChangingTheRosterDoesNothing() throws IOException {
    var state = new StringBuilder();
    try (var server = GroupServer.open(A, Map.of(A, address), folder, SECRET)) {
      server.createGroup(new GroupId(1), new Roster(List.of(A)));
      server.run(
          group -> {
            server.execute(
                () -> {
                  group.intend(group.roster(), group.roster().with(A));
                  group.intend(group.roster(), group.roster().without(new ServerId("gone")));
                  group.multicast("works".getBytes(UTF_8));
                });
            return new Concatenation(state, server::stop);
          });
    }

    assertThat(state).hasToString("works");
  }

  /** Runs a group of one server until it has delivered the text, and returns its whole state. */
  private String append(String text) throws IOException {
    var state = new StringBuilder();
    try (var server = GroupServer.open(A, Map.of(A, address), folder, SECRET)) {
      server.createGroup(new GroupId(1), new Roster(List.of(A)));
      server.run(
          group -> {
            server.execute(() -> group.multicast(text.getBytes(UTF_8)));
            return new Concatenation(state, server::stop);
          });
    }
    return state.toString();
  }

  private record Concatenation(StringBuilder state, Runnable onOwnMessage) implements Application {
    @Override
    public void onMessage(long position, byte[] message, long ticket) {
      state.append(new String(message, UTF_8));
      if (ticket != NO_TICKET) {
        onOwnMessage.run();
      }
    }

    @Override
    public void onView(long position, View view) {}

    @Override
    public byte[] snapshot() {
      return state.toString().getBytes(UTF_8);
    }

    @Override
    public void restore(byte[] snapshot) {
      state.replace(0, state.length(), new String(snapshot, UTF_8));
    }
  }
}
