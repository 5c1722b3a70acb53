package tessera.group.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.Configuration;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.message.MemberStatus;
import tessera.group.message.MembershipBatch;
import tessera.group.schedule.CatchUpLimiter;
import tessera.group.schedule.DeliveryPacer;
import tessera.group.schedule.StepScheduler;
import tessera.link.Links;
import tessera.runtime.Clock;

final class MembershipBatcherTest {
  private static final int GROUPS = 300;
  private static final Member PEER = new Member(new ServerId("peer"), 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStatusesOfLargeRostersAreSplitIntoBatchesThatFitALink(boolean isHighPriority) {
    var clock = new Clock();
    var scheduler =
        new StepScheduler(
            new CatchUpLimiter(1, clock),
            new DeliveryPacer(clock),
            1024,
            clock,
            (steps, from, to) -> 0);
    var batcher = new MembershipBatcher(PEER.server(), new IdleLinks(), scheduler, clock);
    for (int group = 1; group <= GROUPS; group++) {
      MemberStatus status = statusDuringARosterChange(group);
      batcher.slotFor(new GroupId(group), out -> out.accept(status)).post(isHighPriority);
    }

    var sent = new ArrayList<MembershipBatch.Item>();
    for (var out = new Encoder(); batcher.poll(PEER, out); out.clear()) {
      assertThat(out.size()).isLessThanOrEqualTo(Links.MAX_MESSAGE_BYTES);
      sent.addAll(MembershipBatch.read(new Decoder(out.toBytes())).items());
    }

    assertThat(sent).hasSize(GROUPS).doesNotHaveDuplicates();
  }

  /** No two groups have the same roster, so interning saves nothing. */
  private static MemberStatus statusDuringARosterChange(int group) {
    List<ServerId> servers =
        IntStream.range(group, group + 31)
            .mapToObj(number -> new ServerId(number + ".rack".repeat(14)))
            .toList();
    var roster = new Roster(servers);
    return MemberStatus.forFormerPeer(
        new Configuration(roster, roster.without(servers.get(0))), 1, 1);
  }

  private static final class IdleLinks implements Links, Links.Channel {
    @Override
    public void register(Protocol protocol, Receiver receiver) {}

    @Override
    public Channel channel(ServerId peer, Protocol protocol, int stream, Source source) {
      return this;
    }

    @Override
    public Channel unorderedChannel(ServerId peer, Protocol protocol, Source source) {
      return this;
    }

    @Override
    public @Nullable Member sessionWith(ServerId peer) {
      return null;
    }

    @Override
    public void wake() {}

    @Override
    public void wakeUrgently() {}
  }
}
