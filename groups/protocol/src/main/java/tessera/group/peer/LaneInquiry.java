package tessera.group.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.runtime.Clock;

/**
 * Asks the host of a silent lane whether it has that lane at all. A data folder never loses a lane,
 * so a host that lacks one has lost its disk, and the lane may count like a member that has
 * reported an empty log.
 *
 * <p>As with any report, that must have been true while the other reports were, because the host
 * may restart with more lanes. A process has the same lanes throughout, so it is enough that one
 * process has answered both before and after the recheck began.
 */
public final class LaneInquiry {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  private final Links.Channel channel;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Runnable onNews;

  /** The host's process that lacks the lane, while it keeps saying so. */
  private @Nullable Member witness;

  private long heardNanos;
  private long asked;
  private long sent;
  private long answered;
  private long awaited;

  /** The listener is told whenever a result of this class may have changed. */
  LaneInquiry(ServerId lane, Links links, Clock clock, Runnable onNews) {
    this.clock = clock;
    this.onNews = onNews;
    this.timer = clock.timer(this::keepAsking);
    this.channel = links.channel(lane.host(), Links.Protocol.LANES, lane.lane(), this::poll);
    // An answer to an earlier inquiry about this lane must not pass for one to this.
    this.asked = clock.nanos();
    keepAsking();
  }

  private void keepAsking() {
    if (witness != null && clock.nanos() - heardNanos > PATIENCE_NANOS) {
      witness = null;
      onNews.run();
    }
    ask();
    timer.setAfter(INTERVAL_NANOS);
  }

  private long ask() {
    asked = Math.max(asked, sent + 1);
    channel.wake();
    return asked;
  }

  private boolean poll(Member host, Encoder out) {
    if (sent == asked) {
      return false;
    }
    sent = asked;
    out.flag(false).number(sent);
    return true;
  }

  private void onAnswer(Member host, long question) {
    boolean isNews = !host.equals(witness) || answered < awaited;
    witness = host;
    heardNanos = clock.nanos();
    answered = question;
    if (isNews) {
      onNews.run();
    }
  }

  /** Whether the host has lately said so. That is reason to propose a view, but is no report. */
  public boolean seemsMissing() {
    return witness != null;
  }

  public Recheck recheck() {
    awaited = ask();
    return new Recheck(witness, awaited);
  }

  void close() {
    timer.cancel();
    witness = null;
  }

  /** The question whether the lane is missing at the moment at which this object is made. */
  public final class Recheck {
    private final @Nullable Member asOf;
    private final long question;

    private Recheck(@Nullable Member asOf, long question) {
      this.asOf = asOf;
      this.question = question;
    }

    public boolean mayPass() {
      return asOf != null && asOf.equals(witness);
    }

    public boolean hasPassed() {
      return mayPass() && answered >= question;
    }
  }

  /** Takes answers, and gives them for the lanes that this host lacks. Each lane has a stream. */
  record Receiver(Links links, Function<ServerId, @Nullable LaneInquiry> inquiries)
      implements Links.Receiver {
    @Override
    public void onSession(Member peer) {}

    @Override
    public void onMessage(Member from, int lane, Decoder in) {
      if (lane < 1 || lane >= ServerId.MAX_LANES) {
        throw new MalformedException("no host can lack lane " + lane);
      }
      boolean isAnswer = in.flag();
      long question = in.number();
      if (isAnswer) {
        LaneInquiry inquiry = inquiries.apply(from.server().withLane(lane));
        if (inquiry != null) {
          inquiry.onAnswer(from, question);
        }
      } else if (links.lacksLane(lane)) {
        links.channel(from.server(), Links.Protocol.LANES, lane, new Answer(from, question)).wake();
      }
    }
  }

  /** It is sent once, and to no later process, for which the number would mean something else. */
  private static final class Answer implements Links.Source {
    private final long question;
    private @Nullable Member asker;

    Answer(Member asker, long question) {
      this.asker = asker;
      this.question = question;
    }

    @Override
    public boolean poll(Member peer, Encoder out) {
      boolean isDue = peer.equals(asker);
      asker = null;
      if (isDue) {
        out.flag(true).number(question);
      }
      return isDue;
    }
  }
}
