package tessera.link;

import static tessera.base.Invariants.invariant;

import java.util.Arrays;
import tessera.base.Address;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.Member;

/**
 * The only message of the handshake. A later version may only add fields, in the padding.
 *
 * @param versions the wire versions from the sender's active format to its build's newest
 * @param cluster zero if the sender does not know its cluster yet
 * @param challenge what the recipient must echo to begin a session with the sender
 * @param greeting the number, from 1, of the recipient's address among the sender's seeds, or zero
 * @param echo fields repeated from the hello that this one answers
 * @param inSession whether the sender has a session with the incarnation that it echoes
 * @param refusal why the sender will not begin one
 * @param renewals how often the sender has started afresh with the recipient; see {@link #alias}
 * @param holder whom the sender lists under that incarnation's name
 * @param claim whether the sender's cluster counts the recipient as one of its servers
 */
record Hello(
    Formats.Range versions,
    Member sender,
    Address advertised,
    long cluster,
    long challenge,
    int greeting,
    Echo echo,
    boolean inSession,
    Refusal refusal,
    int renewals,
    NameRegistry.Holder holder,
    Claim claim,
    ClusterFacts facts) {

  /**
   * Every hello is padded to this size, so a replayed hello cannot be used for an amplification
   * attack.
   */
  static final int DATAGRAM_BYTES = 512;

  enum Refusal {
    NONE,
    /** Another process with the same name is running. */
    NAME_TAKEN,
    /** Another process with the same name is in session, and has been asked whether it runs. */
    UNDECIDED,
    /** The incarnation's session has ended, and cannot begin again. */
    RETIRED
  }

  /** The parts of a hello that its answer repeats. */
  record Echo(long incarnation, long challenge, int greeting) {
    static final Echo NONE = new Echo(0, 0, 0);
  }

  static Hello read(byte[] datagram) {
    int length = datagram.length - DatagramHeader.PREFIX_BYTES - DatagramHeader.TAG_BYTES;
    var in = new Decoder(datagram, DatagramHeader.PREFIX_BYTES, length);
    return new Hello(
        Formats.Range.read(in),
        Member.read(in),
        Address.read(in),
        in.fixed64(),
        in.fixed64(),
        in.int31(),
        new Echo(in.fixed64(), in.fixed64(), in.int31()),
        in.flag(),
        in.choice(Refusal.values()),
        in.int31(),
        NameRegistry.Holder.read(in),
        in.choice(Claim.values()),
        ClusterFacts.read(in));
  }

  /**
   * Returns the identity under which the sender meets the recipient, and from which their keys are
   * derived. A session is never begun twice with the same keys, so a process whose session went to
   * another with its name can come back only under a new alias.
   */
  Member alias() {
    return aliasOf(sender, renewals);
  }

  static Member aliasOf(Member member, int renewals) {
    return new Member(member.server(), member.incarnation() + renewals);
  }

  Hello with(Claim other) {
    return new Hello(
        versions,
        sender,
        advertised,
        cluster,
        challenge,
        greeting,
        echo,
        inSession,
        refusal,
        renewals,
        holder,
        other,
        facts);
  }

  Echo toEcho() {
    return new Echo(alias().incarnation(), challenge, greeting);
  }

  /** Encodes this hello as a datagram, which the caller must still sign. */
  byte[] toDatagram() {
    var out =
        new Encoder(DATAGRAM_BYTES).number(DatagramHeader.VERSION).number(DatagramHeader.HELLO);
    versions.write(out);
    sender.write(out);
    advertised.write(out);
    out.fixed64(cluster).fixed64(challenge).number(greeting);
    out.fixed64(echo.incarnation()).fixed64(echo.challenge()).number(echo.greeting());
    holder.write(out.flag(inSession).choice(refusal).number(renewals));
    facts.write(out.choice(claim));
    invariant(
        out.size() + DatagramHeader.TAG_BYTES <= DATAGRAM_BYTES,
        "a name and address fit in a hello");
    return Arrays.copyOf(out.toBytes(), DATAGRAM_BYTES);
  }
}
