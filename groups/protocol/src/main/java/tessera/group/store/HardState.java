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
 * What a replica has promised, and how far its word can be trusted.
 *
 * <p>An old disk looks just like a good one. So every start leaves a replica <em>unproven</em>, and
 * one that starts empty or damaged is durably not <em>intact</em> either. Only a flush mends that.
 */
public final class HardState {
  private final Ledger ledger;
  private Roster roster;
  private long promise;
  private boolean intact;
  private boolean proven;
  private boolean isDeclaredLost;

  /** Takes up what the ledger holds, and goes back on nothing that an earlier replica here knew. */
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
    witness(earlier.promise());
    if (state == null || ledger.wasDamaged()) {
      save();
    }
  }

  /** The roster that a ledger names, unless damage took it. */
  public static Optional<Roster> rosterIn(Ledger ledger) {
    return Optional.ofNullable(ledger.state()).map(state -> Roster.read(new Decoder(state)));
  }

  /** The latest roster that is known to be installed. */
  public Roster roster() {
    return roster;
  }

  /**
   * False if that is no news. A decree needs all its survivors, so each of them learns the decree
   * itself. A replica that hears of a later era in any other way was not among them.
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
   * Whether the group has gone on from other logs than this one, which may contradict its order. It
   * is logged with the roster that says so, or a crash could let this log back into the group.
   */
  public boolean isDeclaredLost() {
    return isDeclaredLost;
  }

  /** An operator's word that this disk is no old copy. It holds until the next restart. */
  public void vouch() {
    proven |= intact;
  }

  /** This replica acknowledges nothing in a view below this number. */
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

  /** Gives up on the views below one that exists. Nobody relies on that, so it is not logged. */
  public void witness(long view) {
    promise = Math.max(promise, view);
  }

  /** This incarnation has logged a view that names it, and everything up to that view's cut. */
  public void onFlushed(long view) {
    witness(view);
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
