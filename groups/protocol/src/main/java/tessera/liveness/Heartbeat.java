package tessera.liveness;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * The signal that neighbours exchange.
 *
 * @param stampNanos the sender's monotonic clock, which only the sender can interpret
 * @param echoNanos the recipient's latest stamp that the sender has seen, or {@link #NO_STAMP}
 * @param hearsYou whether the sender has recently received any datagram from the recipient
 * @param complains whether the recipient has long been behind with the data that the sender has for
 *     it
 * @param headroom see {@link Liveness#announceHeadroom}. Its upper bits hold a {@link JamReport}
 * @param vitals null before {@link tessera.base.Formats#VITALS}
 * @param unreached null before that format too, and in an outage
 */
record Heartbeat(
    Kind kind,
    long stampNanos,
    long echoNanos,
    boolean hearsYou,
    long wallMillis,
    boolean diskStalled,
    boolean hasRoom,
    long load,
    Pace pace,
    boolean complains,
    long headroom,
    @Nullable Vitals vitals,
    @Nullable Unreached unreached) {

  static final long NO_STAMP = -1;

  /** What a heartbeat asks of its recipient. */
  enum Kind {
    /** Needs no answer, because the sender does not monitor the recipient. */
    ANSWER,
    /** Needs an answer only if the recipient is not sending regular heartbeats of its own. */
    BEAT,
    /** Needs an immediate answer. */
    PROBE
  }

  /** Whether the sender should be spared work, and why. */
  enum Pace {
    NORMAL,
    SLOW,
    STOPPING
  }

  private static final Kind[] KINDS = Kind.values();
  private static final Pace[] PACES = Pace.values();

  static Heartbeat read(byte[] signal) {
    var in = new Decoder(signal);
    return new Heartbeat(
        in.choice(KINDS),
        in.number(),
        in.number(),
        in.flag(),
        in.number(),
        in.flag(),
        in.flag(),
        in.number(),
        in.choice(PACES),
        in.flag(),
        in.number(),
        in.remaining() == 0 ? null : new Vitals(in.int31(), in.int31(), in.int31()),
        in.remaining() == 0 ? null : Unreached.read(in));
  }

  byte[] toBytes() {
    Encoder out =
        new Encoder()
            .choice(kind)
            .number(stampNanos)
            .number(echoNanos)
            .flag(hearsYou)
            .number(wallMillis)
            .flag(diskStalled)
            .flag(hasRoom)
            .number(load)
            .choice(pace)
            .flag(complains)
            .number(headroom);
    if (vitals != null) {
      out.number(vitals.busyPercent()).number(vitals.diskMillis()).number(vitals.stolenPercent());
      if (unreached != null) {
        unreached.write(out);
      }
    }
    return out.toBytes();
  }
}
