package tessera.server.gateway.websocket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.SlowSenderGuard;

final class FrameDecoderTest {
  private static final int MAX = GatewayResources.MAX_FRAME_BYTES;
  private static final int[] LENGTHS = {0, 1, 7, 8, 9, 125, 126, 127, 300, 65_528, 65_535, 65_536};

  private final GatewayResources resources = new GatewayResources(1);
  private final ShortFrameReader shared = new ShortFrameReader();

  @Test
  void readsTheSameTextsAsNettyAloneHoweverTheBytesAreSplitOrSpoilt() {
    var random = new Random(1);
    int texts = 0;
    for (int round = 0; round < 2_000; round++) {
      List<byte[]> reads = randomReads(random);
      List<String> expected = new ArrayList<>();
      List<String> found = new ArrayList<>();

      feed(
          reads,
          new EmbeddedChannel(
              new WebSocket13FrameDecoder(true, false, MAX),
              new WebSocketFrameAggregator(MAX),
              collector(expected)));
      feed(reads, ourChannel(found));

      assertThat(found).as("round %d", round).isEqualTo(expected);
      texts += found.size();
    }
    assertThat(texts).isGreaterThan(5_000);
    assertThat(resources.arrivingBytes.sum()).isZero();
  }

  private EmbeddedChannel ourChannel(List<String> texts) {
    var channel = new EmbeddedChannel();
    var decoder =
        new FrameDecoder(
            new SlowSenderGuard(resources, MAX).intakeOf(channel),
            shared,
            (utf8, length) -> texts.add(new String(utf8, 0, length, ISO_8859_1)));
    channel.pipeline().addLast(decoder, collector(texts));
    return channel;
  }

  private static List<byte[]> randomReads(Random random) {
    List<byte[]> reads = new ArrayList<>();
    ByteBuf out = Unpooled.buffer();
    for (int i = 0; i < 8; i++) {
      int length = LENGTHS[random.nextInt(random.nextInt(10) == 0 ? LENGTHS.length : 9)];
      switch (random.nextInt(30)) {
        case 0 -> frame(out, random.nextInt(256), 0x80, length, random);
        case 1 -> frame(out, 0x81, 0, length, random);
        case 2 -> frame(out, 0x88, 0x80, 0, random);
        case 3 -> out.writeShort(0x81fe).writeShort(4).writeLong(0);
        case 4, 5 -> frame(out, 0x89, 0x80, 3, random);
        case 6, 7 -> {
          frame(out, 0x01, 0x80, length, random);
          reads.add(ByteBufUtil.getBytes(out.readSlice(out.readableBytes())));
          frame(out, random.nextInt(4) == 0 ? 0x81 : 0x80, 0x80, length, random);
        }
        default -> frame(out, 0x81, 0x80, length, random);
      }
      int bytes =
          i == 7 || random.nextBoolean()
              ? out.readableBytes()
              : random.nextInt(out.readableBytes());
      reads.add(ByteBufUtil.getBytes(out.readSlice(bytes)));
    }
    return reads;
  }

  private static void frame(ByteBuf out, int first, int maskBit, int length, Random random) {
    out.writeByte(first);
    if (length < 126) {
      out.writeByte(maskBit | length);
    } else if (length <= 0xffff) {
      out.writeByte(maskBit | 126).writeShort(length);
    } else {
      out.writeByte(maskBit | 127).writeLong(length);
    }
    var maskAndText = new byte[4 + length];
    random.nextBytes(maskAndText);
    out.writeBytes(maskAndText);
  }

  private static void feed(List<byte[]> reads, EmbeddedChannel channel) {
    List<ByteBuf> buffers = reads.stream().map(it -> Unpooled.buffer().writeBytes(it)).toList();
    for (ByteBuf buffer : buffers) {
      channel.pipeline().fireChannelRead(buffer).fireChannelReadComplete();
    }
    channel.unsafe().close(channel.voidPromise());
    channel.runPendingTasks();
    channel.releaseInbound();
    channel.releaseOutbound();
    assertThat(buffers).allMatch(buffer -> buffer.refCnt() == 0);
  }

  private static ChannelHandler collector(List<String> texts) {
    return new SimpleChannelInboundHandler<TextWebSocketFrame>() {
      @Override
      protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
        texts.add(frame.content().toString(ISO_8859_1));
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Only Netty's aggregator reports a close in the middle of a message.
        if (!(cause instanceof PrematureChannelClosureException)) {
          texts.add(cause.getClass().getName());
        }
      }
    };
  }
}
