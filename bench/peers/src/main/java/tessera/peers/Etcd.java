package tessera.peers;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.Empty;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.protobuf.ProtoUtils;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/**
 * etcd: its command line, and KV.Put over gRPC (using the copy of gRPC that Ratis already brings).
 */
final class Etcd implements Contender {
  private static final MethodDescriptor<Empty, Empty> PUT =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(Empty.getDefaultInstance()),
              ProtoUtils.marshaller(Empty.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("etcdserverpb.KV/Put")
          .build();

  @Override
  public List<String> command(int self, Path dir) {
    String client = url(Peer.clientPort(self)), peer = url(Peer.peerPort(self));
    String cluster =
        IntStream.range(0, Peer.SERVERS)
            .mapToObj(s -> "s" + s + "=" + url(Peer.peerPort(s)))
            .collect(Collectors.joining(","));
    return List.of(
        System.getProperty("etcd", "etcd"),
        "--name=s" + self,
        "--data-dir=" + dir,
        "--initial-cluster=" + cluster,
        "--listen-client-urls=" + client,
        "--advertise-client-urls=" + client,
        "--listen-peer-urls=" + peer,
        "--initial-advertise-peer-urls=" + peer,
        "--quota-backend-bytes=8000000000",
        "--logger=zap",
        "--log-level=error");
  }

  @Override
  public boolean forwardsSilently() {
    return true;
  }

  @Override
  public boolean runsOnJvm() {
    return false;
  }

  @Override
  public int leader(int takingWrites) throws IOException {
    for (int s = 0; s < Peer.SERVERS; s++) {
      try (var in = URI.create(url(Peer.clientPort(s)) + "/metrics").toURL().openStream()) {
        if (new String(in.readAllBytes()).contains("\netcd_server_is_leader 1")) return s;
      }
    }
    throw new IOException("etcd has no leader");
  }

  @Override
  public Peer connect(int server) {
    var channel =
        NettyChannelBuilder.forAddress("127.0.0.1", Peer.clientPort(server))
            .usePlaintext()
            .directExecutor()
            .build();
    return (group, data, done) -> {
      var key = ByteString.copyFromUtf8("k" + ThreadLocalRandom.current().nextInt(1000));
      var fields =
          UnknownFieldSet.newBuilder()
              .mergeLengthDelimitedField(1, key)
              .mergeLengthDelimitedField(2, ByteString.copyFrom(data));
      ClientCalls.asyncUnaryCall(
          channel.newCall(PUT, CallOptions.DEFAULT),
          Empty.newBuilder().setUnknownFields(fields.build()).build(),
          new StreamObserver<>() {
            @Override
            public void onNext(Empty reply) {}

            @Override
            public void onError(Throwable e) {
              done.accept(Peer.Result.BUSY);
            }

            @Override
            public void onCompleted() {
              done.accept(Peer.Result.OK);
            }
          });
    };
  }

  private static String url(int port) {
    return "http://127.0.0.1:" + port;
  }
}
