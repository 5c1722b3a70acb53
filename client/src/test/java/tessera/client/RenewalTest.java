package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RenewalTest {
  private final ScriptedEnvironment world = new ScriptedEnvironment();

  @BeforeEach
  void grantAMinute() {
    world.servers.forEach(server -> server.helloAnswer = grantedUntil(60_000));
  }

  @Test
  void aWatchersTokenIsRenewedOnItsConnectionAndAgainIfThatGainedNoTime() {
    world.session.watch("east", event -> {});
    world.next().answer("'status':'ok'");
    world.pass(44_000);
    assertThat(world.requests).isEmpty();

    world.next().answer(grantedUntil(60_000));
    ScriptedEnvironment.Request again = world.next();
    assertThat(again.is("hello")).isTrue();
    assertThat(world.millis).isBetween(52_000L, 53_000L);
    again.answer(grantedUntil(600_000));

    world.pass(300_000);
    assertThat(world.requests).isEmpty();
    assertThat(world.servers.stream().flatMap(server -> server.sockets.stream())).hasSize(1);
  }

  @Test
  void anIdleConnectionRenewsBeforeItsNextEditWhichOutlivesAFailedRenewal() {
    CompletableFuture<Outcome> first = world.session.edit(Edit.on("east", "[]"));
    world.next().confirm("east", 1);
    world.pass(50_000);

    CompletableFuture<Outcome> second = world.session.edit(Edit.on("east", "[]"));
    ScriptedEnvironment.Request renewal = world.next();
    assertThat(renewal.is("hello")).isTrue();
    renewal.fail("invalid", "unauthorized");
    world.next().confirm("east", 2);

    assertThat(first.join()).isInstanceOf(Outcome.Confirmed.class);
    assertThat(second.join()).isInstanceOf(Outcome.Confirmed.class);
  }

  @Test
  void editsGoOnAndTheRenewalIsRepeatedIfTheSupplierOfTokensThrows() {
    var unused = world.session.edit(Edit.on("east", "[]"));
    world.next().confirm("east", 1);
    world.pass(44_990);
    unused = world.session.edit(Edit.on("east", "[]"));
    CompletableFuture<Outcome> queued = world.session.edit(Edit.on("east", "[]"));
    world.tokenFailures = 1;
    world.millis += 20; // The renewal falls due before any timer can claim it.

    world.next().confirm("east", 2);
    world.next().confirm("east", 3);
    assertThat(queued.getNow(null)).isInstanceOf(Outcome.Confirmed.class);

    world.pass(10_000);
    unused = world.session.edit(Edit.on("east", "[]"));
    assertThat(world.next().is("hello")).isTrue();
  }

  @Test
  void aRequestOverHttpIsRepeatedIfTheSupplierOfTokensThrows() {
    world.tokenFailures = 1;
    var page = world.session.history("east", 0, 10);

    world.next().answer("'events':[]");

    assertThat(page).isCompleted();
  }

  private static String grantedUntil(long millis) {
    return "'status':'ok','expiresAt':" + (ScriptedEnvironment.SERVER_EPOCH_MILLIS + millis);
  }
}
