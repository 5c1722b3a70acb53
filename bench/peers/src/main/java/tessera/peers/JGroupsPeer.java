package tessera.peers;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jgroups.BytesMessage;
import org.jgroups.JChannel;
import org.jgroups.Message;
import org.jgroups.Receiver;
import org.jgroups.protocols.*;
import org.jgroups.protocols.pbcast.GMS;
import org.jgroups.protocols.pbcast.NAKACK2;
import org.jgroups.protocols.pbcast.STABLE;
import org.jgroups.stack.DiagnosticsHandler;

/**
 * JGroups: the stock TCP stack plus SEQUENCER. NOT DURABLE. Writes enter at a member other than the
 * sequencer and are confirmed on delivery there, when two of the three members have them in memory.
 */
final class JGroupsPeer implements Peer, Receiver {
  private final JChannel channel;
  private final Map<Long, Consumer<Result>> pending = new ConcurrentHashMap<>();
  private final AtomicLong ids = new AtomicLong();
  private long state;

  JGroupsPeer(int self) throws Exception {
    InetAddress host = InetAddress.getLoopbackAddress();
    var members =
        IntStream.range(0, SERVERS)
            .mapToObj(s -> new InetSocketAddress(host, Peer.peerPort(s)))
            .toList();
    TCP tcp = new TCP();
    tcp.setDiagnosticsHandler(new DiagnosticsHandler().setEnabled(false));
    tcp.tcpNodelay(true).setBindAddress(host).setBindPort(Peer.peerPort(self));
    channel =
        new JChannel(
            tcp,
            new TCPPING().setInitialHosts(members).setPortRange(0),
            new MERGE3(),
            new FD_SOCK2().setBindAddress(host),
            new FD_ALL3(),
            new VERIFY_SUSPECT2(),
            new NAKACK2().useMcastXmit(false),
            new UNICAST3(),
            new STABLE().setMaxBytes(4 << 20),
            new GMS(),
            new UFC(),
            new MFC(),
            new SEQUENCER(),
            new FRAG2());
    channel.setReceiver(this).connect("peers");
  }

  @Override
  public void write(int group, byte[] data, Consumer<Result> done) throws Exception {
    if (channel.getView().getCoord().equals(channel.getAddress())) {
      done.accept(Result.ELSEWHERE);
      return;
    }
    long id = ids.incrementAndGet();
    pending.put(id, done);
    channel.send(new BytesMessage(null, ByteBuffer.wrap(data).putLong(0, id).array()));
  }

  @Override
  public void receive(Message message) {
    state = state * 31 + message.getLength();
    if (!message.getSrc().equals(channel.getAddress())) return;
    var done = pending.remove(ByteBuffer.wrap(message.getArray()).getLong(message.getOffset()));
    if (done != null) done.accept(Result.OK);
  }
}
