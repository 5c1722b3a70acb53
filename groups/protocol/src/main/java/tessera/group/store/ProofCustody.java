package tessera.group.store;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.log.Lineage;
import tessera.runtime.BootMark;

/**
 * The part of the {@link HardState} that says who has a log's proof: a lineage of processes, or
 * whoever claims a {@link Deposit} first. {@code testing/spec/proof-handover.pml} checks its steps.
 */
final class ProofCustody {
  /** The place of the proof of a log that is known to be an old copy. No machine has it. */
  private static final long WITH_A_LATER_DISK = -1;

  /** Likewise, for a log whose last write an operator has given up. */
  private static final long WITH_A_LOST_WRITE = -2;

  private final Lineage lineage;
  private boolean isHeld;

  /** Where the last process that was proven ran, unless it has given the proof up. */
  private long place = BootMark.NOWHERE;

  private @Nullable Deposit deposit;

  ProofCustody(Lineage lineage) {
    this.lineage = lineage;
  }

  void read(Decoder in, int format) {
    isHeld = in.fixed64() == lineage.id();
    long logged = in.fixed64();
    place = isHeld ? lineage.place() : logged; // The mark also accepts a complete copy at its path.
    deposit = Deposit.read(in, format);
  }

  /** Returns the oldest format that can hold the record. */
  int format() {
    return deposit != null && deposit.needsClaim()
        ? Formats.CLAIMED_PROOFS
        : Formats.FIRST_VERSIONED;
  }

  void write(Encoder out, boolean isValid) {
    Deposit.write(deposit, out.fixed64(isHeld && isValid ? lineage.id() : 0).fixed64(place));
  }

  boolean isHeld() {
    return isHeld;
  }

  boolean isElsewhere() {
    return place != BootMark.NOWHERE && !hasGivenUpWrite() && !lineage.isAt(place);
  }

  boolean isDiskKnownOld() {
    return place == WITH_A_LATER_DISK;
  }

  @Nullable Deposit deposit() {
    return deposit;
  }

  void onDiskFoundOld() {
    place = WITH_A_LATER_DISK;
  }

  boolean hasGivenUpWrite() {
    return place == WITH_A_LOST_WRITE;
  }

  void onWriteGivenUp() {
    isHeld = false;
    place = WITH_A_LOST_WRITE;
    deposit = null;
  }

  /** More than a last write may then be missing. */
  void onDamaged() {
    place = hasGivenUpWrite() ? BootMark.NOWHERE : place;
  }

  void onVouched() {
    place = lineage.place();
  }

  void take() {
    isHeld = true;
    place = lineage.place();
    deposit = null;
  }

  void drop() {
    isHeld = false;
  }

  /** A deposit that is still reserved keeps the place, so that no copy of it is vouched for. */
  void leave(Deposit left) {
    isHeld = false;
    deposit = left;
    place = left.reservedFor() == Deposit.ANYONE ? BootMark.NOWHERE : place;
  }

  /** Ends the deposit, of which the keeper has said that this lineage in this place is the heir. */
  void settle(long heir, long placeOfHeir) {
    if (heir == lineage.id() && requireNonNull(deposit).isOpenTo(heir)) {
      take();
    } else if (place == BootMark.NOWHERE || (!lineage.isAt(placeOfHeir) && !isDiskKnownOld())) {
      place = placeOfHeir;
    }
    deposit = null;
  }
}
