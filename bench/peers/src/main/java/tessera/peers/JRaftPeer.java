package tessera.peers;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.rocksdb.RocksDB;
import org.rocksdb.SkipListMemTableConfig;

/** SOFAJRaft: one node per group on a shared RPC server and shared timers. */
final class JRaftPeer implements Peer {
  private final Node[] nodes;

  JRaftPeer(int groups, int self, Path dir, boolean sharedLog) throws Exception {
    System.setProperty("jraft.closure.threadpool.size.max", "1000"); // a full pool drops callbacks
    if (groups
        > 1) { // by default each group's RocksDB reserves about 70 MB of disk and 30 MB of memory
      RocksDB.loadLibrary();
      StorageOptionsFactory.registerRocksDBOptions(
          RocksDBLogStorage.class,
          StorageOptionsFactory.getDefaultRocksDBOptions().setAllowFAllocate(false));
      StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
          RocksDBLogStorage.class,
          StorageOptionsFactory.getDefaultRocksDBColumnFamilyOptions()
              .setWriteBufferSize(16 << 20)
              .setMemtablePrefixBloomSizeRatio(0)
              .setMemTableConfig(new SkipListMemTableConfig()));
    }
    var members = new Configuration();
    for (int s = 0; s < SERVERS; s++) members.addPeer(id(s));
    var rpc = RaftRpcServerFactory.createRaftRpcServer(id(self).getEndpoint());
    NodeManager.getInstance().addAddress(id(self).getEndpoint());
    rpc.init(null);
    RocksDB shared = sharedLog ? SharedLog.open(dir.resolve("log")) : null;
    nodes = new Node[groups];
    for (int g = 0; g < groups; g++) {
      Path home = Files.createDirectories(dir.resolve("g" + g));
      var options = new NodeOptions();
      if (sharedLog) {
        options.setServiceFactory(servicesWith(new SharedLog(shared, g)));
      }
      options.setInitialConf(members.copy());
      options.setLogUri(home + "/log");
      options.setRaftMetaUri(home + "/meta");
      options.setSharedTimerPool(true);
      options.setSharedElectionTimer(true);
      options.setSharedVoteTimer(true);
      options.setSharedStepDownTimer(true);
      options.setSharedSnapshotTimer(true);
      options.setElectionTimeoutMs(
          Integer.getInteger("election.ms", options.getElectionTimeoutMs()));
      var raft = options.getRaftOptions();
      raft.setSync(true);
      raft.setOpenStatistics(false);
      raft.setApplyBatch(256);
      raft.setDisruptorBufferSize(groups <= 200 ? 16384 : 4096);
      options.setFsm(
          new StateMachineAdapter() {
            long state;

            @Override
            public void onApply(Iterator entries) {
              for (; entries.hasNext(); entries.next()) {
                state = state * 31 + entries.getData().remaining();
                if (entries.done() != null) entries.done().run(Status.OK());
              }
            }
          });
      nodes[g] = new RaftGroupService("g" + g, id(self), options, rpc, true).start(false);
    }
  }

  private static JRaftServiceFactory servicesWith(LogStorage log) {
    return new DefaultJRaftServiceFactory() {
      @Override
      public LogStorage createLogStorage(String uri, RaftOptions options) {
        return log;
      }
    };
  }

  private static PeerId id(int server) {
    return new PeerId("127.0.0.1", Peer.peerPort(server));
  }

  @Override
  public void write(int group, byte[] data, Consumer<Result> done) {
    if (!nodes[group].isLeader(false)) {
      done.accept(Result.ELSEWHERE);
      return;
    }
    nodes[group].apply(
        new Task(
            ByteBuffer.wrap(data),
            status ->
                done.accept(
                    status.isOk()
                        ? Result.OK
                        : status.getRaftError() == RaftError.EBUSY
                            ? Result.BUSY
                            : Result.ELSEWHERE)));
  }
}
