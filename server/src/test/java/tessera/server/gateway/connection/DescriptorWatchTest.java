package tessera.server.gateway.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class DescriptorWatchTest {
  private final GatewayResources resources = new GatewayResources(1);
  private long ownFiles = 1_400;
  private final DescriptorWatch watch =
      new DescriptorWatch(resources, 4_096, () -> ownFiles + resources.connections.get());

  @Test
  void clientsGetOnlyWhatTheServersOwnFilesLeave() {
    watch.recount();

    assertThat(resources.maxConnections()).isEqualTo(4_096 - 1_400 - 1_024);
  }

  @Test
  void connectionsGiveWayWhenTheFilesOutgrowTheSpareDescriptors() {
    watch.recount();
    while (resources.connections.get() < resources.maxConnections()) {
      resources.channels.add(new EmbeddedChannel(DefaultChannelId.newInstance()));
      resources.connections.incrementAndGet();
    }

    ownFiles += 100;
    watch.recount();
    assertThat(resources.channels.size()).isEqualTo(1_672);

    ownFiles += 500;
    watch.recount();
    assertThat(resources.channels.size()).isEqualTo(1_072);
  }
}
