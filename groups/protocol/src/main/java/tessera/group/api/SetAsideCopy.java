package tessera.group.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.migration.TrailingFields;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * Describes a copy of an erased replica's log, which {@link tessera.group.store.SetAsideCopies}
 * keeps so that an operator can recover data from it. Each copy has its own ledger, whose state is
 * this description. That ledger has the replica's checkpoint and records until the log first wants
 * them moved, and they are then divided into parts ({@link tessera.group.store.SetAsideParts}).
 *
 * @param number identifies the copy on this server. It is reused after the copy is deleted
 * @param name the application's name, which is empty if the replica had yet to deliver it
 * @param hour the server's count of running hours when the copy began to age
 * @param isPacked whether the copy is of disk format 7, which packed the replica's checkpoint and
 *     records into one checkpoint
 * @param parts the number of parts, or 0 if the copy has not been divided
 * @param wasIntact false if the replica's own log was damaged, or was still being filled
 * @param coveringEra the era of the group that was found to have all that this copy has, or 0
 * @param label what the application calls this copy on every server that has it, or empty
 */
public record SetAsideCopy(
    int number,
    GroupId group,
    String name,
    Cause cause,
    long wallMillis,
    long hour,
    long bytes,
    boolean isPacked,
    int parts,
    boolean wasIntact,
    int coveringEra,
    String label) {
  /** Why the replica was erased. */
  public enum Cause {
    /** The group was deleted, or an operator has deleted a copy that was declared lost. */
    DELETED,
    /** The server was removed from the roster while it was out of contact with the group. */
    REPLACED,
    /** An operator accepted the loss of this disk, so the survivors may lack what it held. */
    DECLARED_LOST,
    /** It was declared lost, and has since turned out to hold nothing that its group needs. */
    REDUNDANT
  }

  /**
   * The number of the ledger, in the server's namespace, that counts the running hours. The copies
   * use the numbers above it.
   */
  public static final int HOURS_LEDGER = 1_000;

  /** The copies' own ledgers end here, and those of their parts begin. */
  public static final int FIRST_PART_LEDGER = 1 << 29;

  private static final GroupId NO_GROUP = new GroupId(Integer.MAX_VALUE);

  /** Returns the copies in a log, ordered by number. */
  public static List<SetAsideCopy> allIn(Log log) {
    var copies = new ArrayList<SetAsideCopy>();
    for (int ledgerNumber : log.ledgers(Log.Namespace.SERVER)) {
      Ledger ledger = log.ledger(Log.Namespace.SERVER, ledgerNumber);
      byte[] state = ledger.state();
      if (ledgerNumber > HOURS_LEDGER && ledgerNumber < FIRST_PART_LEDGER && state != null) {
        SetAsideCopy copy = read(new Decoder(state));
        if (copy.parts() > 0 || ledger.lastIndex() > 0) {
          copies.add(copy);
        }
      }
    }
    return copies;
  }

  /** Describes the log of a frozen replica, which can be read like a copy before it is one. */
  public static SetAsideCopy inPlace(GroupId group, String name, long bytes) {
    return new SetAsideCopy(
        0, group, name, Cause.DECLARED_LOST, 0, 0, bytes, false, 0, true, 0, "");
  }

  /** Describes a copy of which nothing else is known, not even its group. */
  public static SetAsideCopy unknown(int number, long wallMillis) {
    return new SetAsideCopy(
        number, NO_GROUP, "", Cause.DECLARED_LOST, wallMillis, 0, 0, false, 0, false, 0, "");
  }

  /**
   * Describes another server's copy, which has yet to get a number here. It names no group, since
   * it says nothing about any replica that this server has had.
   */
  public static SetAsideCopy duplicate(
      String label, String name, long wallMillis, long bytes, boolean isPacked, boolean wasIntact) {
    return new SetAsideCopy(
        0,
        NO_GROUP,
        name,
        Cause.DECLARED_LOST,
        wallMillis,
        0,
        bytes,
        isPacked,
        0,
        wasIntact,
        0,
        label);
  }

  public boolean isDuplicate() {
    return group.equals(NO_GROUP) && !label.isEmpty();
  }

  public boolean isInPlace() {
    return number == 0;
  }

  public SetAsideCopy dividedInto(int count) {
    return new SetAsideCopy(
        number,
        group,
        name,
        cause,
        wallMillis,
        hour,
        bytes,
        isPacked,
        count,
        wasIntact,
        coveringEra,
        label);
  }

  public SetAsideCopy numbered(int other) {
    return new SetAsideCopy(
        other,
        group,
        name,
        cause,
        wallMillis,
        hour,
        bytes,
        isPacked,
        parts,
        wasIntact,
        coveringEra,
        label);
  }

  public SetAsideCopy named(String other, String otherLabel) {
    return new SetAsideCopy(
        number,
        group,
        other,
        cause,
        wallMillis,
        hour,
        bytes,
        isPacked,
        parts,
        wasIntact,
        coveringEra,
        otherLabel);
  }

  /** Returns this copy with another cause, whose age counts from that hour. */
  public SetAsideCopy withCause(Cause other, int era, long sinceHour, boolean isIntact) {
    return new SetAsideCopy(
        number,
        group,
        name,
        other,
        wallMillis,
        sinceHour,
        bytes,
        isPacked,
        parts,
        isIntact,
        era,
        label);
  }

  /** Returns this copy as the log describes it now, unless it has been erased. */
  public Optional<SetAsideCopy> nowIn(Log log) {
    return Optional.ofNullable(ledgerOf(number, log).state())
        .map(state -> read(new Decoder(state)))
        .filter(now -> now.wallMillis == wallMillis && now.group.equals(group));
  }

  public static Ledger ledgerOf(int number, Log log) {
    return log.ledger(Log.Namespace.SERVER, HOURS_LEDGER + number);
  }

  static SetAsideCopy read(Decoder in) {
    return new SetAsideCopy(
        in.int31(),
        new GroupId(in.int31()),
        in.string(),
        in.choice(Cause.values()),
        in.fixed64(),
        in.number(),
        in.number(),
        in.remaining() == 0 || in.flag(),
        in.remaining() == 0 ? 0 : in.int31(),
        in.remaining() == 0 || in.flag(),
        TrailingFields.format(in) >= Formats.FIRST_VERSIONED ? in.int31() : 0,
        in.remaining() == 0 ? "" : in.string());
  }

  public void write(Encoder out) {
    out.number(number).number(group.number()).string(name).choice(cause);
    out.fixed64(wallMillis).number(hour).number(bytes).flag(isPacked).number(parts).flag(wasIntact);
    out.number(Formats.FIRST_VERSIONED).number(coveringEra);
    if (!label.isEmpty()) {
      out.string(label);
    }
  }
}
