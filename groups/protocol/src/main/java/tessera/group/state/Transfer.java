package tessera.group.state;

import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.group.peer.GroupPeer;

/** One attempt of a {@link StateTransferReceiver}, with one incarnation of one donor. */
final class Transfer {
  final GroupPeer donor;
  final long view;
  final long donorView;
  final @Nullable Member incarnation;
  long askedNanos;
  long bytes;
  long answerBytes;
  long after;
  long patienceNanos;
  long reminderNanos;
  int batches = 1;
  boolean needsSnapshot;
  boolean awaitsAnswer;
  boolean awaitsRoom;
  boolean hasChunks;
  boolean hasHadSnapshot;
  boolean hasPermit;
  boolean isPersistent;

  /** Whether a flush waits for this transfer. Its group has stopped, so it is bound to end. */
  boolean isForFlush;

  boolean endsMemoryWait;

  /** Whether the transfer has stopped until the application has caught up with the log. */
  boolean awaitsDelivery;

  boolean hasAwaitedDelivery;

  /** Says whether the group can go on without this transfer, which then spares a full disk. */
  BooleanSupplier isDispensable = () -> false;

  /**
   * Judges the snapshot's size, if the transfer is only to replace the log ({@link LogShrinker}).
   */
  @Nullable IntPredicate shrinksLog;

  Transfer(GroupPeer donor, long view) {
    this.donor = donor;
    this.view = view;
    this.donorView = donor.memberStatus().workingView();
    this.incarnation = donor.incarnation();
  }

  /** One snapshot is enough, unless the application is too slow for the entries that follow it. */
  boolean prefersEntries() {
    return hasHadSnapshot && !hasAwaitedDelivery;
  }

  boolean hasLostDonor() {
    return (isPersistent ? donor.isGone() : donor.isSuspected())
        || !Objects.equals(donor.incarnation(), incarnation);
  }
}
