package tessera.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.ServerHeap;
import tessera.app.StateHash;
import tessera.base.CopyRoom;
import tessera.base.Counter;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.link.TestNetwork;
import tessera.link.TestServer;

/** Tests that the bytes queued for the links stay within one bound, however many peers are slow. */
class RpcStreamsTest {
  private final TestServer server = new TestNetwork(1).start("a");
  private RpcStreams rpcStreams = laneOf(new ServerHeap(2L << 30));

  private RpcStreams laneOf(ServerHeap heap) {
    return new RpcStreams(server.links, heap, server.metrics);
  }

  private boolean offer(String peer, int stream, int bytes) {
    var snapshot = new Event.Snapshot("north", 1, StateHash.ZERO, 1, new byte[bytes], List.of());
    return rpcStreams.offer(new ServerId(peer), stream, new RpcMessage.Publish(1, snapshot))
        != null;
  }

  private void fill(String peer, int stream, int bytes) {
    while (offer(peer, stream, bytes)) {
      // Nothing is ever flushed.
    }
  }

  private boolean offerEdit(int bytes) {
    var part = new Request.Part("north", new byte[bytes], 0);
    var edit = new Request.Edit("ines", "tab", 1, 1, 0, List.of(part));
    var call = new RpcMessage.Call(1, 0, 0, new GroupId(1), edit);
    return rpcStreams.offer(new ServerId("b"), RpcStreams.CALLS, call) != null;
  }

  @Test
  void aQueueThatIsFullOfLargeEditsStillTakesSomeSmallOnes() {
    while (offerEdit(240_000)) {
      // Nothing is ever flushed.
    }

    long taken = Stream.generate(() -> offerEdit(1_000)).takeWhile(it -> it).count();

    assertThat(taken).isBetween(500L, 1_100L);
  }

  @Test
  void copiesForCutsStayWithinTheRoomThatTheHeapHas() {
    long roomForCuts = 10 << 20;
    rpcStreams = laneOf(new ServerHeap(2 * roomForCuts));
    var snapshot = new Event.Snapshot("north", 1, StateHash.ZERO, 1, new byte[3 << 20], List.of());
    var copy = new RpcMessage.Response(1, new Reply(new Answer.Found(snapshot), null));

    for (int i = 0; i < 8; i++) {
      rpcStreams.offerForCut(new ServerId("b"), copy);
    }

    assertThat(server.metric("routing_outsize_bytes")).isBetween(9L << 20, roomForCuts);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void answersThatArriveTogetherAreRefusedBeyondTheRoomOfAllLanes(int laneCount) {
    var heap = new ServerHeap(32 << 20, laneCount, new HashMap<>());
    List<RpcStreams> lanes = Stream.generate(() -> laneOf(heap)).limit(laneCount).toList();
    var snapshot = new Event.Snapshot("north", 1, StateHash.ZERO, 1, new byte[3 << 20], List.of());
    var out = new Encoder();
    RpcMessage.write(new RpcMessage.Response(7, new Reply(new Answer.Found(snapshot), null)), out);
    var sender =
        new RpcStream(server.links, new ServerId("z"), 1, start -> CopyRoom.Claim.UNCOUNTED);
    sender.send(out.toBytes(), true, new Counter());

    var answers = new ArrayList<Answer>();
    var receiver = new Member(new ServerId("z"), 1);
    for (var frame = new Encoder(); sender.poll(receiver, frame); frame = new Encoder()) {
      for (int peer = 0; peer < 24; peer++) {
        RpcStreams lane = lanes.get(peer % laneCount);
        if (lane.onFrame(new ServerId("s" + peer), RpcStreams.BULK, frame.toBytes())
            instanceof RpcMessage.Response response) {
          assertThat(response.call()).isEqualTo(7);
          answers.add(response.reply().answer());
        }
      }
    }

    assertThat(answers).hasSize(24);
    assertThat(answers).filteredOn(Answer.Found.class::isInstance).hasSizeBetween(1, 3);
  }

  @Test
  void aPeerThatWasOnlyPausedKeepsNoRoomForAMessageThatWasDropped() {
    var heap = new ServerHeap(8 << 20, 2, new HashMap<>());
    RpcStreams receiver = laneOf(heap);
    CopyRoom.Claim cut = heap.copyRoom().claim(new CopyRoom.Purpose("cuts", 0));
    offer("b", RpcStreams.BULK, 4 << 20);
    carry(receiver, (3 << 20) / RpcStream.FRAME_BYTES);
    assertThat(cut.tryHold(2 << 20)).isFalse();

    rpcStreams.shed(new ServerId("b"));
    carry(receiver, Integer.MAX_VALUE);

    assertThat(cut.tryHold(2 << 20)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aMessageLosesItsRoomOnlyIfNoMoreOfItArrives(int laneCount) {
    var heap = new ServerHeap(6 << 20, laneCount, new HashMap<>());
    RpcStreams receiver = laneOf(heap);
    CopyRoom.Claim cut = heap.copyRoom().claim(new CopyRoom.Purpose("cuts", 0));
    offer("b", RpcStreams.BULK, 8 << 20);
    carry(receiver, (3 << 20) / RpcStream.FRAME_BYTES);
    for (int second = 0; second < 30; second++) {
      carry(receiver, 1);
      receiver.forEach(server.id, RpcStream::review);
    }
    assertThat(cut.tryHold(1 << 20)).isFalse();

    for (int second = 0; second < 30 && receiver.hasBacklog(server.id); second++) {
      receiver.forEach(server.id, RpcStream::review);
    }

    assertThat(cut.tryHold(1 << 20)).isTrue();
  }

  private void carry(RpcStreams receiver, int maxFrames) {
    var peer = new Member(new ServerId("b"), 1);
    rpcStreams.forEach(
        peer.server(),
        stream -> {
          var frame = new Encoder();
          for (int i = 0; i < maxFrames && stream.poll(peer, frame); i++) {
            receiver.onFrame(server.id, RpcStreams.BULK, frame.toBytes());
            frame = new Encoder();
          }
        });
  }

  @Test
  void noNumberOfSlowPeersPassesIt() {
    for (int peer = 0; peer < 100; peer++) {
      fill("s" + peer, RpcStreams.BULK, 3 << 20);
      fill("s" + peer, RpcStreams.CALLS, 256 << 10);
    }

    assertThat(server.metric("routing_queued_bytes"))
        .isLessThanOrEqualTo(RpcStreams.MAX_QUEUED_BYTES);
  }

  @Test
  void aBoardForWhichThereIsNoRoomIsNotCopied() {
    offer("slow", RpcStreams.BULK, 16 << 20);
    var snapshot = new Event.Snapshot("north", 1, StateHash.ZERO, 1, new byte[16 << 20], List.of());
    var message = new RpcMessage.Publish(1, snapshot);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThat(rpcStreams.offer(new ServerId("other"), RpcStreams.BULK, message)).isNull();

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16 << 20);
  }

  @Test
  void aFewSlowPeersLeaveASoundOneRoomForTheLargestBoard() {
    for (int feed = 0; feed < 12; feed++) {
      fill("s" + feed / 4, RpcStreams.streamOf(feed), 1_000);
    }

    assertThat(offer("sound", RpcStreams.streamOf(0), 16 << 20)).isTrue();
  }
}
