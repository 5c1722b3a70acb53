package tessera.group.message;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.group.api.Roster;

/**
 * A message between the replicas of one group. Between two incarnations, each message arrives once.
 * Status messages and {@link ViewChangeMessage}s travel in a {@link MembershipBatch}, and the
 * others on the group's own stream. Each of the two paths is FIFO, but one may overtake the other.
 * An encoded message begins with its tag, and a tag is never reused for another meaning.
 */
public sealed interface GroupMessage
    permits MemberStatus,
        MemberStatus.Query,
        MemberStatus.Update,
        EraMessage,
        ProofClaim,
        ViewChangeMessage,
        OrderingMessage,
        StateTransferMessage {
  void write(Encoder out);

  /** Writes this message as part of a batch whose messages share the intern tables. */
  default void write(Encoder out, MemberStatus.InternTables tables) {
    write(out);
  }

  static GroupMessage fromBytes(byte[] bytes) {
    return read(new Decoder(bytes));
  }

  static GroupMessage read(Decoder in) {
    return read(in, null);
  }

  /** Reads a message. The caller passes {@code tables} if the message was written with them. */
  static GroupMessage read(Decoder in, MemberStatus.@Nullable InternTables tables) {
    int tag = in.int31();
    return switch (tag) {
      case MemberStatus.TAG ->
          MemberStatus.read(in, tables != null ? tables : new MemberStatus.InternTables());
      case MemberStatus.Update.TAG -> MemberStatus.Update.read(in);
      case EraMessage.Frozen.TAG -> new EraMessage.Frozen(Roster.read(in));
      case EraMessage.Release.TAG -> new EraMessage.Release(Roster.read(in));

      // Tag 27 carried the proofs of format 11.
      case ProofClaim.TAG -> ProofClaim.read(in);
      case MemberStatus.Query.TAG -> new MemberStatus.Query();
      case ViewChangeMessage.Propose.TAG ->
          new ViewChangeMessage.Propose(in.number(), Admissions.read(in));
      case ViewChangeMessage.Report.TAG ->
          new ViewChangeMessage.Report(
              in.number(),
              Viewstamp.read(in),
              in.flag(),
              QuorumRule.Voter.read(in),
              in.number(),
              Admissions.read(in));
      case ViewChangeMessage.Recheck.TAG ->
          new ViewChangeMessage.Recheck(in.number(), in.int31(), Admissions.read(in));
      case ViewChangeMessage.StillWedged.TAG ->
          new ViewChangeMessage.StillWedged(in.number(), in.int31());
      case OrderingMessage.Data.TAG ->
          new OrderingMessage.Data(in.number(), in.number(), in.list(Multicast::read));
      case OrderingMessage.Order.TAG ->
          new OrderingMessage.Order(in.number(), in.number(), in.list(OrderingMessage.Slot::read));
      case OrderingMessage.ReadIndexRequest.TAG ->
          new OrderingMessage.ReadIndexRequest(in.number(), in.number());
      case OrderingMessage.ReadIndexReply.TAG ->
          new OrderingMessage.ReadIndexReply(
              in.number(), in.number(), in.number(), in.number(), in.fixed64());
      case OrderingMessage.ReadIndexDelegation.TAG ->
          new OrderingMessage.ReadIndexDelegation(in.number(), in.number());
      case OrderingMessage.ReadIndexGrant.TAG ->
          new OrderingMessage.ReadIndexGrant(in.number(), in.number(), in.number());
      case StateTransferMessage.Fetch.TAG ->
          new StateTransferMessage.Fetch(
              in.number(),
              in.number(),
              in.number(),
              in.choice(StateTransferMessage.Fetch.Need.values()),
              in.int31(),
              in.flag(),
              Viewstamp.read(in),
              StateTransferMessage.Mark.read(in));
      case StateTransferMessage.Tail.TAG ->
          new StateTransferMessage.Tail(
              in.number(), in.list(LogEntry::read), in.number(), in.flag());
      case StateTransferMessage.Chunk.TAG ->
          new StateTransferMessage.Chunk(
              in.number(), StateTransferMessage.Mark.read(in), in.bytes(), in.flag());
      case StateTransferMessage.Unavailable.TAG ->
          new StateTransferMessage.Unavailable(in.number(), Viewstamp.read(in));
      case StateTransferMessage.Reminder.TAG -> new StateTransferMessage.Reminder(in.number());
      case StateTransferMessage.Cancel.TAG -> new StateTransferMessage.Cancel(in.number());
      default -> throw new MalformedException("unknown group message " + tag);
    };
  }

  default byte[] toBytes() {
    var out = new Encoder();
    write(out);
    return out.toBytes();
  }
}
