package tessera.io;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import tessera.base.Address;

final class AddressResolverTest {
  @Test
  void aLookupThatHangsDelaysNoOther() throws InterruptedException {
    var ownersTasks = new LinkedBlockingQueue<Runnable>();
    var slowAnswer = new CompletableFuture<InetSocketAddress>();
    var found = new InetSocketAddress(InetAddress.getLoopbackAddress(), 7000);
    var hanging = new Address("hanging.example", 7000);
    var sound = new Address("sound.example", 7000);
    var resolver =
        new AddressResolver(
            ownersTasks::add, address -> address.equals(hanging) ? slowAnswer.join() : found);
    try {
      assertThat(resolver.socketOf(hanging)).isNull();
      assertThat(resolver.socketOf(sound)).isNull();

      assertThat(ownersTasks.poll(30, SECONDS)).isNotNull().satisfies(Runnable::run);

      assertThat(resolver.socketOf(sound)).isEqualTo(found);
      assertThat(resolver.socketOf(hanging)).isNull();
    } finally {
      slowAnswer.complete(found);
      resolver.close();
    }
  }
}
