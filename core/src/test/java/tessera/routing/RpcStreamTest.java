package tessera.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tessera.base.CopyRoom;
import tessera.base.Counter;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Links;

class RpcStreamTest {
  private static final Member PEER = new Member(new ServerId("s2"), 2);

  private final Counter queued = new Counter();
  private final RpcStream sender =
      new RpcStream(new NoLinks(), PEER.server(), 0, start -> CopyRoom.Claim.UNCOUNTED);
  private final RpcStream receiver =
      new RpcStream(new NoLinks(), PEER.server(), 0, start -> CopyRoom.Claim.UNCOUNTED);

  @Test
  void aMessageLargerThanALinkCarriesArrivesWhole() {
    byte[] state = randomBytes(16 << 20);
    sender.send(encode(state), false, queued);
    assertThat(sender.hasRoom()).isFalse();

    assertThat(carry(Integer.MAX_VALUE)).containsExactly(state);
    assertThat(queued.value()).isZero();
  }

  @Test
  void aMessageCanBeWithdrawnUntilItsLastFrameLeaves() {
    byte[] kept = randomBytes(10);
    RpcStream.QueuedMessage halfSent =
        sender.send(encode(randomBytes(3 * RpcStream.FRAME_BYTES)), false, queued);
    RpcStream.QueuedMessage unsent = sender.send(encode(randomBytes(20)), false, queued);
    RpcStream.QueuedMessage sent = sender.send(encode(kept), false, queued);
    assertThat(carry(2)).isEmpty();

    assertThat(halfSent.withdraw()).isTrue();
    assertThat(unsent.withdraw()).isTrue();
    assertThat(carry(Integer.MAX_VALUE)).containsExactly(kept);
    assertThat(sent.withdraw()).isFalse();
    assertThat(queued.value()).isZero();
  }

  @Test
  void sheddingKeepsWhatThePeerMustHear() {
    byte[] kept = randomBytes(10);
    sender.send(encode(randomBytes(1000)), true, queued);
    sender.send(encode(kept), false, queued);

    sender.shed();

    assertThat(carry(Integer.MAX_VALUE)).containsExactly(kept);
  }

  private List<byte[]> carry(int maxFrames) {
    var messages = new ArrayList<byte[]>();
    for (int i = 0; i < maxFrames; i++) {
      var out = new Encoder();
      if (!sender.poll(PEER, out)) {
        break;
      }
      byte[] frame = out.toBytes();
      assertThat(frame.length).isLessThanOrEqualTo(Links.MAX_MESSAGE_BYTES);
      Decoder message = receiver.onFrame(frame);
      if (message != null) {
        messages.add(message.bytes());
      }
    }
    return messages;
  }

  private static byte[] encode(byte[] bytes) {
    return new Encoder().bytes(bytes).toBytes();
  }

  private static byte[] randomBytes(int length) {
    var bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  /** Links that do nothing, because the test polls the stream itself. */
  private static final class NoLinks implements Links, Links.Channel {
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
    public Member sessionWith(ServerId peer) {
      return PEER;
    }

    @Override
    public void wake() {}

    @Override
    public void wakeUrgently() {}
  }
}
