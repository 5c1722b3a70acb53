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
import tessera.group.GroupId;

/** What routers say to each other. The asking side numbers its calls and its subscriptions. */
sealed interface Message {
  /**
   * Serve this from your own replica.
   *
   * @param echoNanos a reading of the recipient's monotonic clock, from before this was sent
   */
  record Ask(long call, long echoNanos, GroupId group, Request request) implements Message {}

  /** The answer to an {@link Ask}, with the group's sequencer if that is another server. */
  record Tell(long call, Reply reply) implements Message {}

  /** Send me your replica's events. */
  record Subscribe(long feed, GroupId group, OptionalLong after) implements Message {}

  record Unsubscribe(long feed) implements Message {}

  /** Events follow. */
  record Opened(long feed, boolean stalled) implements Message {}

  record Publish(long feed, Event event) implements Message {}

  /** No more events follow, or none at all. Those that came had no gap. */
  record Closed(long feed) implements Message {}

  /** The tag that comes first on the wire. */
  enum Kind {
    ASK,
    TELL,
    SUBSCRIBE,
    UNSUBSCRIBE,
    OPENED,
    PUBLISH,
    CLOSED
  }

  static void write(Message message, Encoder out) {
    if (message instanceof Ask ask) {
      out.choice(Kind.ASK).number(ask.call()).number(ask.echoNanos()).number(ask.group().number());
      RequestCodec.write(ask.request(), out);
    } else if (message instanceof Tell tell) {
      AnswerCodec.write(tell.reply().answer(), out.choice(Kind.TELL).number(tell.call()));
      ServerId sooner = tell.reply().sooner();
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
    } else {
      out.choice(Kind.CLOSED).number(((Closed) message).feed());
    }
  }

  static Message read(Decoder in) {
    return switch (in.choice(Kind.values())) {
      case ASK -> new Ask(in.number(), in.number(), new GroupId(in.int31()), RequestCodec.read(in));
      case TELL ->
          new Tell(
              in.number(), new Reply(AnswerCodec.read(in), in.flag() ? ServerId.read(in) : null));
      case SUBSCRIBE ->
          new Subscribe(in.number(), new GroupId(in.int31()), RequestCodec.readSeq(in));
      case UNSUBSCRIBE -> new Unsubscribe(in.number());
      case OPENED -> new Opened(in.number(), in.flag());
      case PUBLISH -> new Publish(in.number(), EventCodec.read(in));
      case CLOSED -> new Closed(in.number());
    };
  }
}
