package tessera.peers;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.*;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * Apache Ratis: one RaftServer with many groups, gRPC between servers, writes submitted in-process.
 */
final class RatisPeer implements Peer {
  private final RaftServer.Division[] divisions;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();

  RatisPeer(int groups, int self, Path dir) throws Exception {
    var p = new RaftProperties();
    GrpcConfigKeys.Server.setHost(p, "127.0.0.1");
    GrpcConfigKeys.Server.setPort(p, Peer.peerPort(self));
    RaftServerConfigKeys.setStorageDir(p, List.of(dir.toFile()));
    RaftServerConfigKeys.Write.setElementLimit(p, 65536);
    RaftServerConfigKeys.RetryCache.setExpiryTime(p, millis(5000));
    RaftServerConfigKeys.ThreadPool.setServerSize(p, 1);
    Log.setUnsafeFlushEnabled(p, false);
    Log.setLogMetadataEnabled(p, false);
    Log.setReadLockEnabled(p, false); // readers otherwise queue behind every append
    Log.setForceSyncNum(p, 4096);
    if (groups > 1) { // by default each group takes 8 MB of direct memory and 4 MB of disk
      Log.Appender.setBufferByteLimit(p, SizeInBytes.valueOf("256KB"));
      Log.setWriteBufferSize(p, SizeInBytes.valueOf("260KB"));
      Log.setPreallocatedSize(p, SizeInBytes.valueOf(groups <= 200 ? "4MB" : "256KB"));
    }
    // This sets the election timeout. It is unset so that Ratis runs with its own. The comparison
    // sets 1,000 with 200 groups, so do that to repeat it. Its gain is not recorded. No journal
    // entry covers it; see README.md.
    Integer election = Integer.getInteger("election.ms");
    if (election != null) {
      RaftServerConfigKeys.Rpc.setTimeoutMin(p, millis(election));
      RaftServerConfigKeys.Rpc.setTimeoutMax(p, millis(2 * election));
    }
    List<RaftPeer> members = new ArrayList<>();
    for (int s = 0; s < SERVERS; s++)
      members.add(
          RaftPeer.newBuilder().setId("s" + s).setAddress("127.0.0.1:" + Peer.peerPort(s)).build());
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(members.get(self).getId())
            .setProperties(p)
            .setStateMachineRegistry(id -> new Machine())
            .build();
    server.start();
    divisions = new RaftServer.Division[groups];
    for (int g = 0; g < groups; g++) {
      var id = RaftGroupId.valueOf(new UUID(1, g));
      server.groupManagement(
          GroupManagementRequest.newAdd(
              client, server.getId(), calls.incrementAndGet(), RaftGroup.valueOf(id, members)));
      divisions[g] = server.getDivision(id);
    }
  }

  private static TimeDuration millis(int n) {
    return TimeDuration.valueOf(n, TimeUnit.MILLISECONDS);
  }

  @Override
  public void write(int group, byte[] data, Consumer<Result> done) throws Exception {
    var division = divisions[group];
    if (!division.getInfo().isLeaderReady()) {
      done.accept(division.getInfo().isLeader() ? Result.BUSY : Result.ELSEWHERE);
      return;
    }
    var request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(division.getId())
            .setGroupId(division.getMemberId().getGroupId())
            .setCallId(calls.incrementAndGet())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(data)))
            .build();
    // Straight to the division: going through the server costs a hand-off and another thread per
    // group.
    ((RaftClientAsynchronousProtocol) division)
        .submitClientRequestAsync(request)
        .whenComplete(
            (reply, e) -> done.accept(e == null && reply.isSuccess() ? Result.OK : Result.BUSY));
  }

  private static final class Machine extends BaseStateMachine {
    long state;

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
      var entry = transaction.getLogEntry();
      state = state * 31 + entry.getStateMachineLogEntry().getLogData().size();
      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
      return CompletableFuture.completedFuture(Message.EMPTY);
    }
  }
}
