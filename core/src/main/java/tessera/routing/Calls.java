package tessera.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.group.GroupId;
import tessera.liveness.Liveness;

/** The requests that this server has forwarded, and whose answers it awaits. */
final class Calls {
  /** One forwarded request. */
  final class Call {
    private final ServerId peer;
    private final long number;
    private final Lane.Parcel parcel;
    private final Consumer<Reply> reply;

    private Call(ServerId peer, long number, Lane.Parcel parcel, Consumer<Reply> reply) {
      this.peer = peer;
      this.number = number;
      this.parcel = parcel;
      this.reply = reply;
    }

    /**
     * Stops waiting for the answer.
     *
     * @return true if the request never left, and now never will
     */
    boolean withdraw() {
      close(peer, number);
      return parcel.withdraw();
    }
  }

  private final Lanes lanes;
  private final Liveness liveness;
  private final Counter forwarded;
  private final Map<ServerId, Map<Long, Call>> open = new HashMap<>();
  private long lastNumber;

  Calls(Lanes lanes, Liveness liveness, Metrics metrics) {
    this.lanes = lanes;
    this.liveness = liveness;
    this.forwarded =
        metrics.counter("requests_forwarded_total", "Requests sent on to another server");
  }

  /** Forwards a request, or returns null if too much waits for that peer. The reply comes later. */
  @Nullable Call call(ServerId peer, GroupId group, Request request, Consumer<Reply> reply) {

    long number = ++lastNumber;
    var ask = new Message.Ask(number, liveness.latestStampNanos(peer), group, request);
    Lane.Parcel parcel = lanes.offer(peer, Lanes.CALLS, ask);
    if (parcel == null) {
      return null;
    }
    var call = new Call(peer, number, parcel, reply);
    openTo(peer).put(number, call);
    liveness.monitor(peer); // A call may outlast the lease, and must still end if the peer dies.
    forwarded.increment();
    return call;
  }

  void onTell(ServerId peer, Message.Tell tell) {
    Call call = close(peer, tell.call());
    if (call != null) {
      call.reply.accept(tell.reply());
    }
  }

  /** Ends the calls to a peer that has fallen silent or restarted. */
  void onLost(ServerId peer) {
    String message = peer + " stopped answering";
    for (Call call : new ArrayList<>(openTo(peer).values())) {
      Answer answer = call.withdraw() ? Refusals.noMajority(message) : new Answer.Unknown(message);
      call.reply.accept(new Reply(answer, null));
    }
  }

  void forgetIfIdle(ServerId peer) {
    open.remove(peer, Collections.emptyMap());
  }

  private @Nullable Call close(ServerId peer, long number) {
    Call call = openTo(peer).remove(number);
    if (call != null) {
      liveness.release(peer);
    }
    return call;
  }

  private Map<Long, Call> openTo(ServerId peer) {
    return open.computeIfAbsent(peer, unused -> new LinkedHashMap<>());
  }
}
