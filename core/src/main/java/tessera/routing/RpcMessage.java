package tessera.routing;

import java.util.OptionalLong;
import tessera.api.AnswerCodec;
import tessera.api.Event;
import tessera.api.EventCodec;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.RequestCodec;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.group.api.GroupId;

/** The messages between routers. The requesting side numbers its own calls and subscriptions. */
sealed interface RpcMessage {
  /**
   * Asks the recipient to serve a request from its own replica.
   *
   * @param echoNanos a reading of the recipient's monotonic clock from before this was sent, which
   *     bounds the call's age
   * @param timeoutMillis how long after that reading the caller stops waiting, or 0 if the request
   *     should be served however late it is
   */
  record Call(long call, long echoNanos, long timeoutMillis, GroupId group, Request request)
      implements RpcMessage {}

  /** The answer to a {@link Call}, with the group's sequencer if that is another server. */
  record Response(long call, Reply reply) implements RpcMessage {}

  /** Asks the recipient to stream its replica's events. */
  record Subscribe(long feed, GroupId group, OptionalLong after) implements RpcMessage {}

  record Unsubscribe(long feed) implements RpcMessage {}

  /** Accepts a subscription. Its events follow. */
  record Opened(long feed, boolean stalled) implements RpcMessage {}

  record Publish(long feed, Event event) implements RpcMessage {}

  /** Ends or refuses a subscription. Any events that came before it had no gap. */
  record Closed(long feed) implements RpcMessage {}

  /** Passes {@link tessera.api.Service.Watch#setPaused} on to a subscription's source. */
  record Pace(long feed, boolean paused) implements RpcMessage {}

  /** Comes before {@link Opened}, if the subscriber has missed edits up to this {@code seq}. */
  record Behind(long feed, long seq) implements RpcMessage {}

  /**
   * Overtakes a feed's messages that have waited for seconds. They reach up to this {@code seq},
   * which is {@link #CLOSING} if the feed ends after them.
   */
  record Delayed(long feed, long seq) implements RpcMessage {
    static final long CLOSING = Long.MAX_VALUE;
  }

  /** The tag that comes first on the wire. */
  enum Kind {
    ASK,
    TELL,
    SUBSCRIBE,
    UNSUBSCRIBE,
    OPENED,
    PUBLISH,
    CLOSED,
    PACE,
    BEHIND,
    DELAYED;

    private static final Kind[] ALL = values();

    static Kind read(Decoder in) {
      return in.choice(ALL);
    }
  }

  static void write(RpcMessage message, Encoder out) {
    if (message instanceof Call call) {
      out.choice(Kind.ASK)
          .number(call.call())
          .number(call.echoNanos())
          .number(call.timeoutMillis())
          .number(call.group().number());
      RequestCodec.write(call.request(), out);
    } else if (message instanceof Response response) {
      AnswerCodec.write(response.reply().answer(), out.choice(Kind.TELL).number(response.call()));
      ServerId sooner = response.reply().sooner();
      out.flag(sooner != null);
      if (sooner != null) {
        sooner.write(out);
      }
    } else if (message instanceof Subscribe subscribe) {
      out.choice(Kind.SUBSCRIBE).number(subscribe.feed()).number(subscribe.group().number());
      RequestCodec.writeSeq(subscribe.after(), out);
    } else if (message instanceof Unsubscribe unsubscribe) {
      out.choice(Kind.UNSUBSCRIBE).number(unsubscribe.feed());
    } else if (message instanceof Opened opened) {
      out.choice(Kind.OPENED).number(opened.feed()).flag(opened.stalled());
    } else if (message instanceof Publish publish) {
      EventCodec.write(publish.event(), out.choice(Kind.PUBLISH).number(publish.feed()));
    } else if (message instanceof Pace pace) {
      out.choice(Kind.PACE).number(pace.feed()).flag(pace.paused());
    } else if (message instanceof Behind behind) {
      out.choice(Kind.BEHIND).number(behind.feed()).number(behind.seq());
    } else if (message instanceof Delayed delayed) {
      out.choice(Kind.DELAYED).number(delayed.feed()).number(delayed.seq());
    } else {
      out.choice(Kind.CLOSED).number(((Closed) message).feed());
    }
  }

  static RpcMessage read(Decoder in) {
    return switch (Kind.read(in)) {
      case ASK ->
          new Call(
              in.number(),
              in.number(),
              in.number(),
              new GroupId(in.int31()),
              RequestCodec.read(in));
      case TELL ->
          new Response(
              in.number(), new Reply(AnswerCodec.read(in), in.flag() ? ServerId.read(in) : null));
      case SUBSCRIBE ->
          new Subscribe(in.number(), new GroupId(in.int31()), RequestCodec.readSeq(in));
      case UNSUBSCRIBE -> new Unsubscribe(in.number());
      case OPENED -> new Opened(in.number(), in.flag());
      case PUBLISH -> new Publish(in.number(), EventCodec.read(in));
      case CLOSED -> new Closed(in.number());
      case PACE -> new Pace(in.number(), in.flag());
      case BEHIND -> new Behind(in.number(), in.number());
      case DELAYED -> new Delayed(in.number(), in.number());
    };
  }
}
