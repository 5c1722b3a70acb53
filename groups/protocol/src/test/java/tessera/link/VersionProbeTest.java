package tessera.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.Address;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.base.ServerId;

final class VersionProbeTest {
  /** What a server of b7cd8d86 answered to this test's greeting. */
  private static final String ANSWER =
      "02010707027331faf63427967f9e23093132372e302e302e31e9390000000000"
          + "00000000000000000000000001"
          + "00".repeat(387)
          + "b959ab441256c00dda6706518ee743ca";

  private static final byte[] SECRET = "a secret that is only for this test".getBytes(UTF_8);

  private final VersionProbe probe = new VersionProbe(List.of(SECRET));
  private final byte[] greeting =
      probe.greetings(new ServerId("s3"), new Address("127.0.0.1", 7403)).get(0);

  @Test
  void theGreetingIsTheOneThatTheReleaseAnswered() {
    assertThat(HexFormat.of().formatHex(greeting))
        .hasSameSizeAs(ANSWER)
        .endsWith("030e23dd14dfb1ac4e287544b60abcba");
  }

  @Test
  void aServerIsOutdatedIfItsClusterHasNotFinalizedFormat12() {
    assertThat(probe.outdatedSenderOf(hello(11, 11, 7))).contains(new ServerId("s1"));
    assertThat(probe.outdatedSenderOf(hello(11, 12, 7))).contains(new ServerId("s1"));
    assertThat(probe.outdatedSenderOf(hello(11, 12, 0))).isEmpty();
    assertThat(probe.outdatedSenderOf(hello(12, 12, 7))).isEmpty();
    assertThat(probe.greetings(new ServerId("s3"), new Address("h", 1)))
        .allMatch(own -> probe.outdatedSenderOf(own).isEmpty());
  }

  private static byte[] hello(int active, int newest, long cluster) {
    var hello =
        new Hello(
            Formats.wireOf(active, newest),
            new Member(new ServerId("s1"), 1),
            new Address("h", 1),
            cluster,
            0,
            0,
            Hello.Echo.NONE,
            false,
            Hello.Refusal.NONE,
            0,
            NameRegistry.Holder.UNKNOWN,
            Claim.NONE,
            ClusterFacts.NONE);
    return new Keyring(SECRET).sign(hello.toDatagram());
  }

  @Test
  void onlyAnAuthenticHelloOfAnOldReleaseCounts() {
    byte[] answer = HexFormat.of().parseHex(ANSWER);
    assertThat(probe.outdatedSenderOf(answer)).contains(new ServerId("s1"));

    answer[100] ^= 1;
    assertThat(probe.outdatedSenderOf(answer)).isEmpty();
    assertThat(probe.outdatedSenderOf(greeting)).isEmpty();
    assertThat(probe.outdatedSenderOf(new byte[1])).isEmpty();
  }
}
