package tessera.group.store;

import static tessera.base.Invariants.invariant;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.migration.TrailingFields;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.group.message.Admissions;
import tessera.group.message.LogTrust;
import tessera.group.message.QuorumRule;
import tessera.group.message.Standing;
import tessera.log.Ledger;
import tessera.log.Lineage;

/**
 * The durable voting state of a replica, as in Raft: its promise, its roster, and how far its log
 * can be trusted.
 *
 * <p>An old copy of a disk cannot be distinguished from a current one. A replica is therefore not
 * <em>proven</em> after any start, and one that starts empty, damaged or known to be old also
 * records durably that it is not <em>intact</em>. Only a flush restores these properties, unless
 * the process can show that it is the heir of one that was proven.
 */
public final class HardState {
  /** The identity of every log that was created before disk format 10. */
  private static final long UNNAMED_COPY = -1;

  /** The flushed epoch of such a log until its first flush. It has no admissions to miss. */
  private static final long ANY_EPOCH = Long.MAX_VALUE;

  private final Ledger ledger;
  private final ProofCustody custody;
  private Roster roster;
  private long promise;
  private boolean intact;
  private boolean proven;
  private boolean isDeclaredLost;
  private boolean wasFlushedInThisProcess;
  private long vouchedThrough = Standing.NOT_VOUCHED;
  private long copy;
  private long flushedView;
  private long flushedEpoch;
  private Admissions admissions = Admissions.NONE;
  private boolean isStarter;
  private @Nullable Roster successor;
  private boolean hasDeposited;

  /** Whether this log predates a forced roster that names this server, and has yet to report. */
  private boolean owesReport;

  /**
   * Loads the state from the ledger. The roster and the promise are never older than those in the
   * tombstone of an earlier replica on this server.
   *
   * @param incarnation this process's, which becomes the identity of a log that it creates
   */
  public HardState(Ledger ledger, Tombstone earlier, long incarnation, Lineage lineage) {
    this.custody = new ProofCustody(lineage);
    this.copy = incarnation;
    this.ledger = ledger;
    this.roster = earlier.roster();
    byte[] state = ledger.state();
    if (state != null) {
      var in = new Decoder(state);
      roster = Roster.read(in).orLater(roster);
      promise = in.number();
      intact = in.flag() && !ledger.wasDamaged() && !lineage.isDiskOld();
      isDeclaredLost = TrailingFields.flag(in);

      copy = UNNAMED_COPY;
      flushedEpoch = ANY_EPOCH;
      if (in.remaining() > 0) {
        copy = in.fixed64();
        flushedView = in.number();
        flushedEpoch = in.number();
        admissions = Admissions.read(in);
      }
      int format = TrailingFields.format(in);
      if (format >= Formats.FIRST_VERSIONED) {
        owesReport = in.flag();
        successor = in.flag() ? Roster.read(in) : null;
        custody.read(in, format);
      }
    }
    observeView(earlier.promise());
    if (ledger.wasDamaged()) {
      custody.onDamaged();
    }
    if (lineage.isDiskOld()) {
      custody.onDiskFoundOld();
    }
    if (state == null || ledger.wasDamaged() || lineage.isDiskOld()) {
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
   * Records an installed roster of this chain, and returns false if it is of another, or is not
   * newer than the known one. An era begins with a report from each of its survivors, so a log that
   * sees the group get past the first roster without its report is a survivor's old disk.
   *
   * @param contradictsLog whether the caller has other proof that the group went on without this
   *     log
   */
  public boolean learn(Roster installed, boolean contradictsLog) {
    if (installed.epoch() <= roster.epoch() || !installed.isOfSameChain(roster)) {
      return false;
    }
    isDeclaredLost |= owesReport || contradictsLog;
    roster = installed;
    save();
    return true;
  }

  /** Changes to another chain. A log that it does not go on from is declared lost. */
  public void enter(Roster other, boolean keepsLog) {
    boolean hasLog = ledger.lastIndex() > 0;
    owesReport = hasLog && keepsLog;
    isDeclaredLost |= hasLog && !keepsLog;
    isStarter = false;
    successor = null;
    roster = other;
    save();
  }

  /** The latest known roster of the chain that has superseded this one, if any. */
  public @Nullable Roster successor() {
    return successor;
  }

  public boolean isFrozen() {
    return successor != null;
  }

  /**
   * An issued era is logged, or replicas that restart out of its reach would confirm edits again. A
   * chain without a decree supersedes only while it is listed, which a later process must be told.
   */
  public void setSuccessor(@Nullable Roster later) {
    successor = later;
    save();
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
   * restart, or the admission of another process. It says nothing new of a process that has been
   * flushed, whose only rivals are those that have run beside it.
   *
   * @param through as in {@link Standing#vouchedThrough}. An earlier one that is higher stands
   */
  public void vouch(long through) {
    if (intact && !(proven && wasFlushedInThisProcess) && through > vouchedThrough) {
      proven = true;
      vouchedThrough = through;
      custody.onVouched();
      save();
    }
  }

  public boolean isVouched() {
    return vouchedThrough != Standing.NOT_VOUCHED;
  }

  /** Makes the replica count as if it had restarted on a disk that may be old. */
  public void dropProof() {
    proven = false;
    vouchedThrough = Standing.NOT_VOUCHED;
    custody.drop();
  }

  /** Whether this log was proven in an earlier process, and has lost nothing since. */
  public boolean mayInherit() {
    return !proven && hasProof();
  }

  public void inherit() {
    invariant(hasProof(), "only an heir inherits");
    proven = true;
  }

  /** An operator's word is no proof that could be handed on. */
  public boolean mayDeposit() {
    return proven && hasProof();
  }

  private boolean hasProof() {
    return custody.isHeld() && intact && !isFrozen();
  }

  /** Logs that this process takes no further part. Nobody may rely on it before it is synced. */
  public void leave(Deposit deposit) {
    dropProof();
    custody.leave(deposit);
    hasDeposited = true;
    save();
  }

  /** Returns the deposit of this log's proof, until its keeper has said who the heir is. */
  public Optional<Deposit> deposit() {
    return Optional.ofNullable(custody.deposit());
  }

  /**
   * Takes note of a deposit's heir. If that is this lineage, it takes the proof, since a log with
   * the record of the deposit has all that came before.
   */
  public void onHeirNamed(long depositor, long heir, long placeOfHeir) {
    if (!hasDeposited && deposit().filter(it -> it.depositor() == depositor).isPresent()) {
      custody.settle(heir, placeOfHeir);
      save();
    }
  }

  /** Whether this may be a copy, whose original is still proven or can inherit the proof. */
  public boolean isProofElsewhere() {
    return custody.isElsewhere();
  }

  /** Whether this machine has seen the disk lack what its server last wrote. */
  public boolean isDiskKnownOld() {
    return custody.isDiskKnownOld();
  }

  /** The write may have been acknowledged, so the log counts in no quorum of its era. */
  void onWriteGivenUp() {
    intact = false;
    custody.onWriteGivenUp();
  }

  /** Whether the log would be intact, but for a last write that an operator has given up. */
  public boolean hasGivenUpWrite() {
    return custody.hasGivenUpWrite() && !isDeclaredLost;
  }

  /** Whether the replica must neither promise nor acknowledge anything. */
  public boolean isSilent() {
    return isFrozen() || hasDeposited;
  }

  /** Lets this process begin the roster's era. That is not logged, so no other process can. */
  public void becomeStarter() {
    isStarter = true;
  }

  public boolean isStarter() {
    return isStarter;
  }

  /**
   * Whether this is a sole survivor that has restarted. It is a quorum by itself, so nobody would
   * contradict it if its disk were an old copy from before the group grew again, or if the group
   * had meanwhile been forced to go on without it. Only an operator can rule that out. Any other
   * sole member waits unless the boot mark shows its disk to be current.
   */
  public boolean awaitsOperator() {
    boolean isDoubted = roster.era() > 0 || custody.isDiskKnownOld() || (intact && !hasProof());
    return roster.size() == 1 && isDoubted && !proven && !isStarter;
  }

  /** Returns the promise: this replica acknowledges nothing in a view with a lower number. */
  public long promise() {
    return promise;
  }

  public LogTrust trust() {
    return proven ? LogTrust.PROVEN : intact ? LogTrust.INTACT : LogTrust.NONE;
  }

  /** Describes this replica to the quorum rules. */
  public QuorumRule.Voter asVoter(boolean hasMessages) {
    return new QuorumRule.Voter(
        trust(), hasMessages, new Standing(copy, flushedView, flushedEpoch, vouchedThrough));
  }

  /** Returns the admissions that this replica knows of. None has a number above its promise. */
  public Admissions admissions() {
    return admissions;
  }

  /** Takes over another replica's admissions. They are logged with the next promise or flush. */
  public void adopt(Admissions others) {
    admissions = admissions.merge(others);
  }

  /** Takes over admissions, and logs them at once. */
  public void log(Admissions others) {
    adopt(others);
    save();
  }

  /** Logs a promise. Nobody may rely on it before it is synced. */
  public void promise(long view) {
    invariant(view > promise, "each number is promised once");
    promise = view;
    owesReport = false;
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
   * view's cut. A server outside the view's rosters can vote again only after a new admission, so
   * its earlier ones are forgotten.
   */
  public void onFlushed(View view) {
    observeView(view.number());
    proven = true;
    custody.take();
    intact = true;
    wasFlushedInThisProcess = true;
    vouchedThrough = Standing.NOT_VOUCHED;
    flushedView = view.number();
    flushedEpoch = view.roster().epoch();
    admissions = admissions.retain(view.configuration()::includes);
    adopt(admissions.carriedOutBy(view.members(), view.number()));
    save();
  }

  private void save() {
    var out = new Encoder();
    roster.write(out);
    out.number(promise).flag(intact).flag(isDeclaredLost);
    admissions.write(out.fixed64(copy).number(flushedView).number(flushedEpoch));
    Roster issued = successor != null && successor.decree() != null ? successor : null;
    out.number(custody.format()).flag(owesReport).flag(issued != null);
    if (issued != null) {
      issued.write(out);
    }
    custody.write(out, hasProof());
    ledger.putState(out.toBytes());
  }
}
