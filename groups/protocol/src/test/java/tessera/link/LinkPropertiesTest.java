package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.link.Links.Protocol;
import tessera.link.TestServer.Received;

/**
 * Tests three servers' links under random faults and restarts. {@code -Dlink.seeds=N} runs more
 * seeds.
 */
final class LinkPropertiesTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("link.seeds", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void streamsAreExactlyOnceAndInOrderAndIncarnationsNeverComeBack(long seed) {
    var run = new Run(seed);
    run.disturb();
    run.healAndDrain();

    for (TestServer server : run.lives) {
      run.checkSessionsOnlyGoForward(server);
    }
    run.checkStreams();
  }

  @Test
  void aSeedReplaysByteForByte() {
    assertThat(trace(7)).isEqualTo(trace(7)).isNotEqualTo(trace(8));
  }

  private static List<Integer> trace(long seed) {
    var run = new Run(seed);
    run.disturb();
    return run.network.sent.stream().map(datagram -> Arrays.hashCode(datagram.bytes())).toList();
  }

  private record Stream(Member from, Member to, int number) {}

  private static final class Run {
    final TestNetwork network;
    final Random random;
    final List<TestServer> running = new ArrayList<>();
    final List<TestServer> lives = new ArrayList<>();
    final Map<Stream, List<byte[]>> polled = new HashMap<>();
    int unpolled;

    Run(long seed) {
      network = new TestNetwork(seed);
      network.hasJumboFrames = seed % 2 == 1;
      random = network.random;
      for (String name : List.of("a", "b", "c")) {
        running.add(start(name));
      }
    }

    void disturb() {
      for (int step = 0; step < 300; step++) {
        int at = random.nextInt(running.size());
        TestServer server = running.get(at);
        switch (random.nextInt(40)) {
          case 0 -> running.set(at, start(server.id.name()));
          case 1, 2 -> changeConditions();
          case 3 -> server.paused = !server.paused && random.nextBoolean();
          case 4, 5, 6, 7 -> replay();
          default -> send(server, running.get((at + 1 + random.nextInt(2)) % running.size()));
        }
        network.runMillis(random.nextInt(random.nextInt(20) == 0 ? 300 : 4));
      }
    }

    /** Stops the faults, and checks that everything arrives and that the links then go quiet. */
    void healAndDrain() {
      network.loss = 0;
      network.garbling = 0;
      network.duplication = 0;
      network.blocked = datagram -> false;
      network.delayNanos = datagram -> TestNetwork.ONE_WAY_NANOS;
      running.forEach(server -> server.paused = false);
      network.runMillis(3_000);
      for (TestServer server : running) {
        assertThat(server.metric("link_unacked_bytes")).isZero();
        assertThat(server.clock.nextDueNanos()).isEqualTo(Long.MAX_VALUE);
      }
      unpolled = 0;
      for (int at = 0; at < running.size(); at++) {
        send(running.get(at), running.get((at + 1) % running.size()));
      }
      network.runMillis(1_000);
      assertThat(unpolled).isZero();
    }

    void checkSessionsOnlyGoForward(TestServer server) {
      List<Member> byBirth = lives.stream().map(life -> life.member).toList();
      for (TestServer peer : running) {
        List<Integer> births =
            server.sessions.stream()
                .filter(member -> member.server().equals(peer.id))
                .map(byBirth::indexOf)
                .toList();
        assertThat(births).isSorted().doesNotHaveDuplicates();
      }
    }

    void checkStreams() {
      var delivered = new HashMap<Stream, List<byte[]>>();
      for (TestServer server : lives) {
        for (Received received : server.received) {
          var stream = new Stream(received.from(), server.member, received.stream());
          delivered.computeIfAbsent(stream, unused -> new ArrayList<>()).add(received.message());
        }
      }
      assertThat(polled.keySet()).containsAll(delivered.keySet());
      List<Member> alive = running.stream().map(server -> server.member).toList();
      polled.forEach(
          (stream, messages) -> {
            List<byte[]> got = delivered.getOrDefault(stream, List.of());
            boolean bothLive = alive.contains(stream.from()) && alive.contains(stream.to());
            assertThat(got).hasSizeBetween(bothLive ? messages.size() : 0, messages.size());
            for (int i = 0; i < got.size(); i++) {
              assertThat(Arrays.equals(got.get(i), messages.get(i))).as("%s", stream).isTrue();
            }
          });
    }

    private TestServer start(String name) {
      TestServer server = network.start(name);
      if (network.hasJumboFrames) {
        server.useFormat(Formats.JUMBO_DATAGRAMS);
      }
      lives.add(server);
      return server;
    }

    private void changeConditions() {
      network.loss = random.nextBoolean() ? 0 : random.nextDouble(0.4);
      network.duplication = random.nextDouble(0.2);
      network.garbling = random.nextDouble(0.05);
      long spreadNanos = MILLISECONDS.toNanos(1L << random.nextInt(10));
      network.delayNanos = datagram -> random.nextLong(spreadNanos);
      TestServer deaf = running.get(random.nextInt(running.size()));
      boolean cut = random.nextInt(4) == 0;
      network.blocked = datagram -> cut && datagram.isTo(deaf);
    }

    private void replay() {
      for (var datagram : network.sent) {
        boolean isHello = datagram.bytes()[1] == DatagramHeader.HELLO;
        if (random.nextInt(network.sent.size()) < (isHello ? 40 : 10)) {
          network.inject(datagram);
        }
      }
    }

    /** Each message has a channel of its own, so channels often share a stream. */
    private void send(TestServer from, TestServer to) {
      int number = random.nextInt(4) - 1;
      byte[] message = new byte[random.nextInt(random.nextInt(10) == 0 ? 40_000 : 300)];
      random.nextBytes(message);
      var unsent = new ArrayList<>(List.of(message));
      unpolled++;
      Links.Source source =
          (peer, out) -> {
            if (unsent.isEmpty()) {
              return false;
            }
            unpolled--;
            var stream = new Stream(from.member, peer, number);
            polled.computeIfAbsent(stream, unused -> new ArrayList<>()).add(message);
            out.raw(unsent.remove(0), 0, message.length);
            return true;
          };
      var channel = from.links.channel(to.id, Protocol.GROUP, number, source);
      if (random.nextInt(5) == 0) {
        channel.wakeUrgently();
      } else {
        channel.wake();
      }
    }
  }
}
