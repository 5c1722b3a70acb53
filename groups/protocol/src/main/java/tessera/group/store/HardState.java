package tessera.group.store;

import static tessera.base.Invariants.invariant;

import java.util.Optional;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.group.api.Roster;
import tessera.group.message.LogTrust;
import tessera.log.Ledger;

/**
 * The durable voting state of a replica, as in Raft: its promise, its roster, and how far its log
 * can be trusted.
 *
 * <p>An old copy of a disk cannot be distinguished from a current one. A replica is therefore not
 * <em>proven</em> after any start, and one that starts empty or damaged also records durably that
 * it is not <em>intact</em>. Only a flush restores these properties.
 */
public final class HardState {
  private final Ledger ledger;
  private Roster roster;
  private long promise;
  private boolean intact;
  private boolean proven;
  private boolean isDeclaredLost;

  /**
   * Loads the state from the ledger. The roster and the promise are never older than those in the
   * tombstone of an earlier replica on this server.
   */
  public HardState(Ledger ledger, Tombstone earlier) {
    this.ledger = ledger;
    this.roster = earlier.roster();
    byte[] state = ledger.state();
    if (state != null) {
      var in = new Decoder(state);
      roster = Roster.read(in).orLater(roster);
      promise = in.number();
      intact = in.flag() && !ledger.wasDamaged();
      isDeclaredLost = in.remaining() > 0 && in.flag(); // Disk format 6 lacks it.
    }
    observeView(earlier.promise());
    if (state == null || ledger.wasDamaged()) {
      save();
    }
  }

  /** Returns the roster that a ledger records, unless it was lost to damage. */
  public static Optional<Roster> rosterIn(Ledger ledger) {
    return Optional.ofNullable(ledger.state()).map(state -> Roster.read(new Decoder(state)));
  }

  /** The latest roster that is known to be installed. */
  public Roster roster() {
    return roster;
  }

  /**
   * Records an installed roster, and returns false if it is not newer than the known one. A forced
   * reconfiguration needs all of its survivors, so each of them learns the forced roster itself. A
   * replica that learns of a later era in any other way was not a survivor.
   */
  public boolean learn(Roster installed, ServerId self) {
    if (installed.epoch() <= roster.epoch()) {
      return false;
    }
    isDeclaredLost |=
        installed.era() > roster.era()
            && ledger.lastIndex() > 0
            && !(installed.isDecreed() && installed.contains(self));
    roster = installed;
    save();
    return true;
  }

  /**
   * Returns whether the group was forced to continue without this log, which may therefore
   * contradict the group's order. The flag is logged together with the roster that implies it.
   * Otherwise a crash could let this log back into the group.
   */
  public boolean isDeclaredLost() {
    return isDeclaredLost;
  }

  /**
   * Records an operator's statement that this disk is not an old copy. It lasts until the next
   * restart.
   */
  public void vouch() {
    proven |= intact;
  }

  /** Returns the promise: this replica acknowledges nothing in a view with a lower number. */
  public long promise() {
    return promise;
  }

  public LogTrust trust() {
    return proven ? LogTrust.PROVEN : intact ? LogTrust.INTACT : LogTrust.NONE;
  }

  /** Logs a promise. Nobody may rely on it before it is synced. */
  public void promise(long view) {
    invariant(view > promise, "each number is promised once");
    promise = view;
    save();
  }

  /**
   * Raises the promise to a view that is known to exist. Nobody relies on this, so it is not
   * logged.
   */
  public void observeView(long view) {
    promise = Math.max(promise, view);
  }

  /**
   * Records that this incarnation has logged a view that includes it, and every entry up to that
   * view's cut.
   */
  public void onFlushed(long view) {
    observeView(view);
    proven = true;
    if (!intact) {
      intact = true;
      save();
    }
  }

  private void save() {
    var out = new Encoder();
    roster.write(out);
    ledger.putState(out.number(promise).flag(intact).flag(isDeclaredLost).toBytes());
  }
}
