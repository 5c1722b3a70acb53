package tessera.routing;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.MultiBoardStep;
import tessera.api.Reply;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.Standing;
import tessera.app.StateHash;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.CopyRoom;
import tessera.base.Counter;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.fuzz.Codec;
import tessera.fuzz.InputSplitter;
import tessera.fuzz.Target;
import tessera.group.api.GroupId;
import tessera.link.Links;

/**
 * Fuzzes an RPC stream's frames, and the requests, answers, events, commands and reports in them.
 */
public final class RoutingTarget implements Target {
  private static final ServerId PEER = new ServerId("a");

  private final Codec<RpcMessage> codec = Codec.of(RpcMessage::read, RpcMessage::write);

  @Override
  public List<byte[]> seeds() {
    byte[] json = {'[', ']'};
    var id = new EditId("s", "c", 1);
    var edit =
        new Event.Edit(
            "b", 1, StateHash.ZERO, 2, "s", "c", 1, json, List.of("o"), 1_800_000_000_000L);
    var snapshot =
        new Event.Snapshot("b", 1, StateHash.ZERO, 2, json, List.of(new Event.Held(id, json)));
    var vitals = new Report.Vitals(PEER, 1, 2, 3, 4, 5);
    var entry = new Report.Entry("b", "json", "", false, "ready", 3, List.of(PEER), List.of());
    Stream<Request> requests =
        Stream.of(
            new Request.Edit("s", "c", 1, 2, 0, List.of(new Request.Part("b", json))),
            new Request.CreateBoard("b", "json", 3, "", List.of(PEER), json),
            new MultiBoardStep.Ask("b", id, 1, List.of("a", "b"), 2, json),
            new Command.Vouch(PEER, "b", true),
            new Command.SpreadFence(
                7, List.of(new Standing(PEER, new Address("h", 1), ClusterId.of(8), true))),
            new Command.Survey(
                List.of(PEER),
                List.of(new Command.Survey.Subject(1, 2)),
                100,
                List.of(new Report.Site(PEER, new Address("h", 1), "z"))),
            new Command.Rescue(List.of(new Command.Rescue.Order(1, 2))),
            new Command.ForceDirectory(2, List.of(PEER), ClusterId.of(7).descendant(1, 9)));
    Stream<Answer> answers =
        Stream.of(
            new Answer.Confirmed(Map.of("b", 1L)),
            new Answer.Edits(List.of(edit)),
            new Answer.Lacking(40, Answer.Lacking.Why.GONE),
            new Answer.Lacking(40, Answer.Lacking.Why.UNCONFIRMED),
            new Answer.PackedEdits(0, 1, new byte[8]),
            new Answer.Cut(List.of(snapshot)),
            new Report.Boards(List.of(entry)),
            new Report.Findings(List.of(vitals), List.of()));
    return Stream.<Stream<RpcMessage>>of(
            requests.map(request -> new RpcMessage.Call(1, 2, 5_000, new GroupId(3), request)),
            answers.map(answer -> new RpcMessage.Response(1, new Reply(answer, PEER))),
            Stream.of(
                new RpcMessage.Subscribe(1, new GroupId(3), OptionalLong.of(4)),
                new RpcMessage.Publish(1, edit)))
        .flatMap(messages -> messages)
        .map(this::asFrame)
        .toList();
  }

  private byte[] asFrame(RpcMessage message) {
    RpcStream rpcStream = newStream();
    rpcStream.send(codec.write(message), false, new Counter());
    var frame = new Encoder();
    rpcStream.poll(new Member(PEER, 1), frame);
    return frame.toBytes();
  }

  @Override
  public boolean feed(byte[] input) {
    RpcStream rpcStream = newStream();
    boolean taken = Codec.of(Standing::read, Standing::write).feed(input);
    for (byte[] frame : InputSplitter.of(input)) {
      RpcMessage message = read(rpcStream, frame);
      if (message != null) {
        codec.checkRoundTrip(message);
        taken = true;
      }
    }
    return taken;
  }

  private static @Nullable RpcMessage read(RpcStream rpcStream, byte[] frame) {
    try {
      Decoder in = rpcStream.onFrame(frame);
      return in == null ? null : RpcMessage.read(in);
    } catch (MalformedException e) {
      return null;
    }
  }

  private static RpcStream newStream() {
    return new RpcStream(new NoLinks(), PEER, 0, start -> CopyRoom.Claim.UNCOUNTED);
  }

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
    public @Nullable Member sessionWith(ServerId peer) {
      return null;
    }

    @Override
    public void wake() {}

    @Override
    public void wakeUrgently() {}
  }
}
